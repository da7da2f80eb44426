# A script's dotted key also changed another member with the same object

**Found by** the clients audit. `ctx._source.previous = ctx._source.shipping; ctx._source['shipping.city'] = 'Ulm'` got 200 and changed `previous.city` too. Removals and objects of `params` did the same. `dd3df4c` was right.

**Cause.** The fix of LOSS-14 nested a dotted key by changing a map of the heap in place, which the script may have stored at several paths.

**Fix.** The result becomes a tree first (`freshdex-script/src/sharing.rs`): each repeated collection is copied, with its recorded state. Only the dotted keys of that tree's maps are applied, along their paths in it. A map that receives an object's entries through `putAll`, or replaces `ctx._source`, inherits its removals.

**Tests.** `dotted_key_changes_only_its_own_path_of_a_shared_object`, and `random_script_has_the_values_of_independent_dotted_keys`, whose model is the same script without a mapping. Both failed before the fix. Of 2,000 random scripts compared with OpenSearch 3.5, 11 stored other values. Each of those assigns one field through two different dotted keys; OpenSearch keeps both, and Freshdex the later one.

**Cost.** Part of semantics version 3. A run that changes a dotted key, or finds a stored one, traverses its loaded members once more, which counts as work. Speed was not measured.
