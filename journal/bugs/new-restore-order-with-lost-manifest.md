# A log that was lost with its manifest was sealed during its repair

**Found by** the store audit. The objects were put back in key order, and about 30 of 101 rows remained.

**Cause.** A failed claim stored the repair marker only for an empty directory.

**Fix.** `is_log_lost` also takes table files without any segment, and a batch that another shard has committed, as proof.
The owner deletes `created` after the first write, so an unflushed shard that loses both leaves an empty directory.

**Tests.** `log_that_was_lost_with_its_manifest_is_replayed_completely` failed before the fix.

**Cost and remainder.** One DELETE per shard. Without the manifest, the loss of only a part of the log has no proof unless another shard gives one. Nor has that of an unflushed log beside a corrupt manifest.
Such a log can still be [sealed early](loss-17-restore-order.md) unless the manifest is put back last.
