# The JSON trees of `pretty`, `filter_path` and request bodies killed a node

**Found by** the limits audit. `pretty` on a response of 86 MB took a node above 3 GiB, and 12 searches of 8 MB took it above 2.5 GiB.

**Cause.** Both became a `JsonValue` tree, of up to 64 times the size of the text, outside all budgets.

**Fix.** `reformat.rs` copies a response token by token into a buffer with a [budget](limit-06-response-memory.md). If that fails, a read
gets the error, and a request that has taken effect gets its response unchanged. The tree of a body is estimated from its punctuation,
and reserved in a pool of its own before parsing. Documents are parsed without a tree except for upserts, scripts and new fields, so a charge
would refuse ordinary bulks. For them, the parsing workers are limited to one per GiB of memory.

**Test.** `pretty_and_json_trees_of_bodies_are_within_budgets`, which fails on dd3df4c. In the reproduction, `pretty` gets 400 with a peak
of 1,051 MiB, and the bodies get 400 with 123 MiB.

**Cost.** One more pass over each body other than a document; not measured. A node with less than 1 GiB per two cores parses fewer large bodies at once.
