# A 17-digit `scaling_factor` changed when the catalog was read again

**Found by** the operator audit: after a restart, `term` queries missed a row's own value.

**Cause.** `serde_json` does not round such numbers correctly by default.

**Fix.** The factor is parsed from its text by the standard library. A factor that was stored again after it had changed stays as it is.

**Failed attempt.** The feature `float_roundtrip` also changes the tests' parser, and the recorded answers of a released store no longer matched.

**Test.** `stored_definition_keeps_every_bit_of_a_scaling_factor` failed before the fix.

**Cost.** None.
