# Sorted scrolls deadlocked on their budget

**Found by** the budget audit. 120 admitted scrolls on a node of 1 GiB all got 429 for as long as their clients retried.

**Cause.** Each doubled its read-ahead and failed if that did not fit, so none finished and released memory.

**Fix.** Without memory to read ahead, a scroll queues only the hits of its page. It then ranks again for each page.

**Test.** `test_some_sorted_scroll_advances_when_their_budget_is_full`.
