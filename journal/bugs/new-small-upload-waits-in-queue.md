# A staged batch of one row waited 10 s behind a queued large upload

**Found by** the write path tester. It was a regression of [the shared limit of uploads](new-uploads-of-many-indexes-starve.md).

**Cause.** The semaphore is fair, so a third large upload reserved the capacity that was meant for small ones.

**Fix.** An upload below 256 KiB takes no permit. It still shares the window of calls.

**Test.** `small_upload_does_not_wait_behind_a_queued_large_one` failed before the fix.
