# `_mget` saw half a batch through an alias and its index's name

Found by the history audit, in about 1% of the responses under concurrent bulks.

**Cause.** Entries were grouped by the name as written, and each group had its own timestamp.

**Fix.** All names are resolved first and grouped by index. If two names give different versions of one index, or a read finds its definition
outdated, the whole request starts again. Repeating only that group would read an index twice after a swap.

**Test.** `multi_get_reads_an_index_once_under_all_its_names` moves the alias before each call of the request in turn.

**Cost.** A change of one index repeats the reads of the others.
