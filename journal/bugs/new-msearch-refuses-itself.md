# An `_msearch` on a small node refused its own searches

**Found by** the budget audit. With 2 GiB, 2 of 8 searches of `size: 10000` got 429 in each attempt. `dd3df4c` answered all.

**Cause.** The [response budget](limit-06-response-memory.md) follows the memory, and the concurrent searches each reserve 39 MiB in advance.

**Fix.** Searches run in groups of eight. Once a group has ended, each refused search runs again alone, until one is refused again.
This covers every budget, which a lower concurrency for large `size` values would not.

**Test.** `searches_of_one_multi_search_do_not_refuse_each_other`.

**Cost.** A group waits for the slowest search of the previous one.
