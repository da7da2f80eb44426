# The aggregation results of open scrolls are outside the budgets (open)

**Found by** the budget tester. 195 scrolls held 1,541 MiB on a node of 1 GiB.

**Cause.** A scroll keeps them until its second page, and charges only its request.

**No fix has been tried.**

**Test.** `test_aggregation_results_of_open_scrolls_count_toward_a_budget`.
