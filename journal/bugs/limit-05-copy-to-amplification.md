# One document with many `copy_to` targets crashed every replica

**Found by** the limits audit: 4,000,000 values for 31 fields exceeded 3 GiB in apply and in the replay, and left the index red.

**Cause.** Only the text of a document was bounded. `copy_to`, multi-fields and a long `null_value` multiply it.

**Fix.** A `ValueBudget` of 64 MiB is charged before each value is converted: its length, at least 8 bytes, for each field that takes it.
- The gateway refuses a document beyond it. A restore is not limited.
- From semantics version 3, apply refuses a patch or a script beyond it, because patches and later `copy_to` targets can grow a row that no request
  shows whole. If patches that were evaluated together exceed it, they are evaluated again one by one.
- A bulk of documents that are each below it is bounded by the shard's limit of amplification, which now counts whole documents too.

**Old logs.** The store that `dd3df4c` leaves with this document still exceeded 3 GiB in its replay, because a change held the values of all fields at once. Beyond 262,144 values, it now
extracts them for one field at a time. That store opened in 24 s with a peak of 1.6 GiB, and after a flush with 2.5 GiB. The columns and index entries remain, so distinct values need more.

**Tests.** `old_logs::document_with_many_copies_needs_little_more_memory_than_its_columns`, `document_whose_fields_multiply_its_size_is_refused` and `patches_and_bulks_cannot_multiply_values_without_a_bound` failed before the fix.

**Cost.** The new limit. A row that a mapping change takes beyond it refuses patches until it is shortened or replaced. Speed was not measured.
