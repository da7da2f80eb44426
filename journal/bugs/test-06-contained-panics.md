# A contained panic failed no simulation

**Found by** the review of the tests' history.

**Cause.** The panic hook skipped contained panics, for the sake of the test that injects one. A panic in a losing hedge or an abandoned read was therefore invisible.

**Fix.** Only the injected panic is exempt, by its message. No directed test and none of 1,024 random seeds had another.

**Test.** `contained_panic_fails_the_simulation`, which fails with the earlier hook.
