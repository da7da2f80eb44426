# An update that got 409 mapped a field after a versioned patch without a change

**Found by** the clients audit. In one bulk, a patch with external version 5 changed no value, and one with version 4 got 409. Its `price: 9` was mapped as `long` nevertheless, so a later 9.99 was indexed as 9.

**Cause.** The gateway's dry run took the first patch for a `noop` and kept the row's old version. Apply always stores an external version.

**Fix.** Both use `Condition::is_external`.

**Test.** `conflict_after_an_unchanged_versioned_patch_maps_no_field` failed before the fix. The audit's script passes.

**Cost.** None. Apply is unchanged.
