# The search for lost dotted keys exceeds a script's work limit

**Closed in 0.3.0** by 153a0402 ("Treat a dotted key in a script as a path"), which ended its expected failure. The text below is from before that.

**Found by** the maps audit. A regression of `c9ab4fe8`: `18f3f22`, `6e2492a` and `dd3df4c` answer 200.

`$` is `ctx._source`, and `box.size.width` is mapped. The unmapped `raw` has `"size.width": 3` and an array of 1.1 million elements; 850,000 pass.
`def m = [:]; m.putAll($.raw); m.putAll($.box); $.n = m.size.width` gets 400 for the limit of 32 MiB, although it reads about 17 MiB.

**Cause,** from reading the code. `list_source_maps` counts each list element of the loaded members toward the run's limit again.

**No fix was attempted.**
`c9ab4fe8` stays because it [corrects more scripts than it breaks](new-retained-default-replaces-value.md).

**Test.** `test_large_array_counts_once_toward_the_work_limit` in `tests/known_issues/test_script_put_all.py`, an expected failure until `153a0402` removed that file.
