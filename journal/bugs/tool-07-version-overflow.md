# `_version` passed 2^63-1 after a plain write

**Found by** the operator audit. A row with the highest external version got 2^63 from its next plain write. An export stores signed 64-bit
versions, so the restored row had a lower one.

**Cause.** The increment saturated at the limit of an unsigned integer.

**Fix.** From semantics version 3 on, it saturates at 2^63-1. The write succeeds and takes a new `_seq_no`. Refusing it would have left a row
that no plain request can change or delete. A row that is already above the limit returns to it with its next write.

**Test.** `semantics::version_stays_at_the_highest_external_version`.

**Cost.** At that one value, a write does not raise `_version`.
