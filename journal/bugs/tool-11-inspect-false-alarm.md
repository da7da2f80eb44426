# `inspect` reported lost objects in an intact store

**Found by** the operator audit. An index was split or deleted while the command ran, and its manifests were reported as missing.

**Cause.** The command read the catalog once, and the coordinator had collected the index's objects since.

**Fix.** Before a shard's problems are reported, the catalog is read again. If it no longer has the index, they are dropped, and an index that now has its name is inspected instead.

**Test.** `inspection_reports_no_loss_in_an_index_that_was_deleted_meanwhile` failed before the fix.

**Cost.** A few requests per shard with a problem.
