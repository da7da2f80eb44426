# An index that was deleted right after getting a history was lost

**Found by** the snapshots tester: 57 of 60 indexes that were deleted right after `PUT _settings` could not be restored.

**Cause.** The setting was acknowledged while its window was pending, and a deletion discards a pending window.

**Fix.** The reply waits until the durable catalog has the started window (`coordinator/deferred_replies.rs`). Backdating the start was rejected, because those times have no restore point.

**Test.** `history_covers_the_requests_after_its_setting`.

**Cost.** The request takes one more write of the catalog.
