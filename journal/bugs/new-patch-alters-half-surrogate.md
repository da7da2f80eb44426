# A patch turned `"\ud83d"` in another member of its object into U+FFFD

**Found by** a tester, as a lead. A client that cuts a string within an emoji stores half of a surrogate pair. `_source` returned it until
another member of the same object was patched.

**Cause.** A merge parses the object into Rust strings, which cannot hold it, and writes them again.

**Fix.** From semantics version 3 on, a string or an array with such an escape keeps its JSON text in merges, deltas and folds,
and a patch to another half is no longer a `noop`. It still becomes U+FFFD in a key, in a value that a script changes, and in a request whose dotted keys the gateway nests.

**Test.** `semantics::patch_keeps_half_of_a_surrogate_pair_in_the_other_members_of_an_object`.

**Cost.** A merge first searches both objects for `\u`.
