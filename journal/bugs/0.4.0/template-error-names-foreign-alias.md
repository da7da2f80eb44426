# A failed creation showed a limited key the aliases of a template

**Found by** the tester of the limits and answers fixes: the 400 for a second write index, or for a filter that does not fit the mapping, named an alias outside of the key's patterns and a value of its filter. 0.3.0 has it too.

**Cause.** A key need not cover the aliases that a template adds, but the errors about them were passed on unchanged.

**Fix.** Both ways to create an index replace the reason of any error that names such an alias (`IndexPermission::redact_error`).

**Test.** `failed_creation_reveals_no_alias_of_a_template` in `cluster_processes/index_patterns.rs`.

**Cost.** Only a key that covers the alias sees the details.
