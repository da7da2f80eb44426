# A script removed no dotted key from an array

**Found by** the developer who fixed LOSS-4. `remove('offers.price')` returned 200 and removed nothing.

**Cause.** A dotted key did not enter arrays, so it was absent.

**Fix.** It reads a list of the values of the stored objects, and is removed from each.

**Test.** `dotted_key_is_removed_from_each_object_of_an_array`.

**Cost.** Part of semantics version 3.
