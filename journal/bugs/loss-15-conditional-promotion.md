# A script's `? :` did not promote its branches

**Found by** the clients audit and the engine audit. `cents * (is_regular ? 1 : 0.9) / 100` stored 19 where OpenSearch 3.5 stores 19.99.

**Cause.** The compiler had no static types, so each branch kept its own.

**Fix.** The compiler derives each expression's static type (`static_types.rs`) and emits the existing `Convert` instruction. The format is
unchanged, and logged code replays as before.

**Wrong guess.** The reports said that Painless always promotes two typed branches. About 190 probe scripts on OpenSearch 3.5 showed that it
does so only without a target type: `ctx._source.r = t ? 1 : 0.9` stores 1.0, but `def x = t ? 1 : 0.9` and `[t ? 1 : 0.9]` keep 1.

The probes found two more rules of this kind. `+` with a declared `String` that is `null` concatenates, and failed here. `map.empty` calls
`isEmpty()`, and was read as a key here; it now gets the 400 that the manual lists for getter shortcuts.

**Tests.** `static_types_decide_promotion_and_concatenation` and `getter_shortcut_is_not_read_as_a_key` failed before the fix. The differential
test has fixed cases, and its random arithmetic now includes conditionals.

**Cost.** Two bytes of code per promoted conditional.
