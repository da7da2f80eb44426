# A script replaced half of a surrogate pair beside the value that it changed

**Found by** looking in scripts for the mistake that the clients audit had reported for patches. `ctx._source.m.n++` turned a sibling `"cut\ud83d"` into `"cut\ufffd"`.

**Cause.** A script's strings are UTF-8, and a changed member is written again from them.

**Fix.** From semantics version 3, the heap keeps the JSON text of such a string and writes that.

**Test.** `copied_string_keeps_half_of_a_surrogate_pair` failed before the fix.

**Cost.** A second scan of values that have a `\u` escape. Not measured.
