# A slow bulk got 503 if its shard changed its owner

Found by the bulks audit: the owner drained during a bulk of 40 MB over links of 5 MB/s. The bulk got 503 after 18 s, and so did a small write behind it. Nothing refused was applied.

**Cause.** A write was staged once. A part whose shard had moved was sent inside its prepare, which exceeded the age limit of 5 s at every attempt.

**Fix.** `stage_request` waits for the shards' owners and transfers the parts that they lack, in up to three rounds. On a debug build the bulk then committed in 10.6 s,
or 11.6 s after a kill, and small writes took at most 0.7 s and 1.7 s.

**Test.** `large_write_is_staged_again_if_its_owner_changes_during_the_transfer` (simulation) failed without the fix.

**Cost.** Each round has its own timeouts.

**Second fix.** If the owner changed between the end of the transfer and the commit, the part was still sent inside its prepare. The dispatcher now returns such a request
from its queue for another staging, up to three times. `large_write_is_staged_again_if_its_owner_changes_after_the_transfer` failed before.
