# A large dynamic template let one document exhaust a node's memory

**Found by** trying the lead that the names of multi-fields have no length limit. Such a name is harmless in a mapping: one of 1.5 MB survived a flush and a restart, and was searchable.
In a dynamic template, a name of 60 KB of `{name}` took a node to 2.1 GiB for one document of 490 fields. One of 900 KB killed a node with a limit of 6 GiB.

**Cause.** Each new field gets a copy of the template, with its placeholders replaced. The 2 MiB of a mapping were checked only after all fields of the document had been built.

**Fix.** The size is added up field by field, and the placeholders are counted before they are replaced. Such documents got 400 before too, if the node survived.
The same requests now leave the node below 300 MiB.

**Test.** `dynamic_template_is_not_expanded_beyond_the_size_limit_of_a_mapping` failed before the fix.

**Cost.** One more pass over a template for each new field. Each refused document still expands up to 2 MiB: a bulk of 1,000 took 115 s with the template of 900 KB, in a debug build on an overloaded machine.
Writes and searches of another index took at most 0.51 s meanwhile, and the node peaked at 671 MiB.
