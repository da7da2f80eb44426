# During an upgrade, four kinds of scripts still store another value than Painless

**Open.** Found by the tester of the second fixes. It breaks the rule of 5682c51f that a script gives Painless's result or 400. **0.3.0** has these semantics too. Version 5 agrees with OpenSearch 3.5 in each tested case.

| Script at cluster version 4 | Result | Cause in `version_5_guard.rs` |
|---|---|---|
| `trim`, `toUpperCase`, `toLowerCase`, `replace` or `splitOnToken` of a string with half of a surrogate pair | Stores U+FFFD. `==`, `contains`, `startsWith` and `hashCode` differ too | Only `substring` and `equalsIgnoreCase` are refused, but a half can come from the row or `params` |
| `list.stream().skip(list.remove(1))`, `m.values().contains(m.remove('a'))` | Uses the collection from before the removal | `check_mutation` tests running iterations, but no view or stream on the stack |
| `ctx._source.m = params.m`, then a loop over `params.m.values()` that assigns `ctx._source.m.b` | Reads the old value | `Root::Params` and `Root::Member` count as different collections |
| A loop reads a variable before it assigns an array or an optional to it | `instanceof List` is true; `orElse(0)` is no double | The single pass does not follow the backward jump |

`Math.pow(1, Double.NaN)` and `findFirst()` of a null element differ as well. Only the first row is likely in real use.

**Tests.** The four of `UpgradeGuardTest`. They pass at cluster version 5.
