# A node that started while the store throttled exited with a wrong diagnosis

**Found by** the protocol audit. With 80% of the requests answered by 503, 6 of 30 starts ended with "the object store limits the writes per second to one object".

**Cause.** The probe concluded that from 8 refused overwrites in a row. The PUTs between them were meant as the control, but they were retried until they succeeded.

**Fix.** After each refused overwrite, one attempt creates a new object. The refusal counts only if that succeeds, and otherwise the count starts again.
By calculation, independent errors at any rate now give a wrong diagnosis in fewer than 1 of 30,000 starts.

**Test.** `probe_waits_for_store_that_throttles_all_keys` failed before the fix.

**Cost.** None unless an overwrite is refused.
