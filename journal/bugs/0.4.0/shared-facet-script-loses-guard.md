# A guarded script failed on a row that does not match

**Found by** the search tester.

**Symptom.** `filter: [exists, script]` in both `post_filter` and an aggregation got a 400 for a row without the field. So did a script in a branch of `should`.

**Cause.** Plans evaluate the parts of a filter in any order, and shared conjuncts on all rows. Only the usual order of conjuncts protected a script.

**Fix.** `filter/guarded.rs` joins the fallible conjuncts into one leaf, which knows the others. After a failure it evaluates the whole filter in three-valued logic, and fails the search only for a row that stays undecided. Fallible conjuncts are not shared. This also covers `post_filter`, optional clauses, the filters of functions and of `knn`, and `min_score` over a function.

**Rejected.** Ordering the scripts last in each plan, which every new plan would have to repeat. The first version evaluated a whole batch before it reported a failure, so an endless loop got 504 instead of 400; the differential test found that.

**Test.** `tests/model/script_failures.rs`, under each plan.

**Cost.** A script that several facets repeat runs once for each. The other clauses of a disjunction with a script are evaluated twice, and a batch with a failure again. This was not timed.
