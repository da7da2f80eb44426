# A script's maps had another order than in Painless, and some failing scripts ran

- **Found by:** the audit of the listed differences.
- **Symptom:** `new ArrayList(['b': 1, 'a': 2].keySet())` stored `[b, a]`, and `[a, b]` in OpenSearch. `Double d = ctx._source.count` and a loop that removes its map's keys ran, where Painless fails.
- **Cause:** all maps kept the order of insertion, loops iterated over a copy, and a boxed type converted like a primitive one.
- **Fix:** from semantics version 5, created maps and those of `params` iterate like Java's `HashMap` (`hash_order.rs`), and an iteration fails where Java's does. An assignment checks a boxed type. Nodes of 0.3.0 cannot decode that instruction, so a gateway logs it only with version 5. Earlier batches replay as before.
- **Wrong guess:** that the order depends only on the keys. It also depends on the table's size, which `putAll` and long buckets change, and `compute` and `merge` insert at the head of a bucket.
- **Compared:** 400 random sequences of operations, after each step. The 266 with ordinary keys agree. Of the 134 with crafted collisions, 12 differ; in the two that were read, Java had a bucket long enough to become a tree.
- **Left open:** a row does not store the order of its top-level members, so `ctx._source` iterates in the order of the mapping. A boxed parameter still converts a number: Painless does that for a primitive argument and fails for a `def`, and the compiler does not know enough static types to tell them apart without refusing valid scripts.
  Both are now mostly fixed: [the source's order](source-order-changes-result.md) and [boxed types](boxed-variable-refuses-parameter.md).
- **The last bit of `Math` is no bug:** Painless has no single result. The JVM of OpenSearch 3.5 gave another `Math.exp` for 320 of 3,000 arguments with `-XX:-UseLibmIntrinsic`, which turns off its routines for x86. Freshdex's `exp`, `pow` and `tan` equal `StrictMath` on 3,000 arguments, and all replicas compute the same bits.
- **Test:** `test_script_results.py`, whose three cases failed before; `freshdex-script/tests/version_5.rs`; the differential test. `test_open_scripts.py` has the two open cases.
- **Cost:** a script that changes a map in a loop over it, as the manual of 0.3.0 allowed, or assigns an integer to a `Long` or `Double`, now gets 400. Each key of `params` is hashed once more; not measured.
