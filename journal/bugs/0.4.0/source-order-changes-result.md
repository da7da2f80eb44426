# A script that iterates over `ctx._source` stores another value than Painless (partly fixed)

- **Found by:** the audit of the listed differences.
- **Symptom:** for the document `{"b": 1, "a": 2}`, `ctx._source.r = new ArrayList(ctx._source.keySet())` stored `[a, b]`, and `[b, a]` in OpenSearch.
- **Cause:** a row does not keep the order of its top-level members. In a change by query, that order still decides between the keys of one hash bucket.
- **Fix:** from semantics version 5, a script that needs the whole source also runs with its members in the reverse order. It gets 400 if the two rows differ by more than the order of their keys.
- **Rejected:** storing the order, which changes every row and every patch; refusing each iteration, which is ordinary input, as in a script that removes nulls.
- **Left open:** two orders do not prove that all orders agree. The middle one of three keys is the same in both. A proof needs each order, or an analysis of the script that would refuse most loops.
- **Compared:** see [the order of stored objects](change-by-query-iterates-stored-order.md). Only the two scripts whose result depends on the order were refused.
- **Test:** `SourceOrderTest` in `test_script_iteration_order.py`, whose two refusals failed before. `test_open_scripts.py` has the middle key.
- **Cost:** such a script runs once more, and that work counts toward the limits of a bulk. One whose result depends on the order, such as a sum of fractions over all members, gets 400 where 0.3.0 stored a value.
