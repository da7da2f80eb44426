# A staged batch of one row waited 10 s behind a queued large upload

**Found by** the write path audit. It was a regression of [the shared limit of uploads](new-uploads-of-many-indexes-starve.md).

**Cause.** The semaphore is fair, so a third large upload reserved the capacity that was meant for small ones.

**Fix.** An upload below 256 KiB takes no permit. It still shares the window of calls.

**Test.** `small_upload_does_not_wait_behind_a_queued_large_one` failed before the fix.

**A lead that was no bug.** Many small uploads therefore bypass the 10 MiB per owner. That limit only orders transfers: each write has reserved its part of the gateway's
64 MiB before it is staged. Two loads ran on three nodes of 4 GiB while an owner and the store were paused repeatedly, and no node exceeded its memory:

| Load | Highest heap in 40 s | On `dd3df4c`, which stages nothing |
|---|---|---|
| 96 clients with bulks of 5 MB over 50 indexes, so 100 kB each | 3.3 GiB, and 3.5 GiB in 150 s | 3.6 GiB |
| 600 clients with bulks of 200 kB | 1.5 GiB | 1.6 GiB |

Both loads exhaust nodes of 1 GiB on both builds. That is below the [documented size](../../docs/performance.md#sizing).
