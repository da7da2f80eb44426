# An `_msearch` on a small node refuses its own searches (open)

**Found by** the budget tester. With 2 GiB, 2 of 8 searches of `size: 10000` got 429 in each attempt. `dd3df4c` answered all.

**Cause.** The [response budget](limit-06-response-memory.md) follows the memory, and the concurrent searches each reserve 39 MiB in advance.

**No fix has been tried.**

**Test.** `test_idle_node_answers_all_searches_of_one_msearch`.
