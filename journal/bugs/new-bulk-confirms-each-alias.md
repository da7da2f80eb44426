# On a single node, a bulk waited for one store GET per alias

**Found by** the election audit, as an unreleased regression: 500 items through 500 aliases took 12 s.

**Cause.** Each alias or missing name was resolved from a cluster state that was confirmed for it alone.

**Fix.** After its first uncached lookup, a parse resolves all names from one listing, which is confirmed after the request's arrival. So does the check before a resend. The reproduction then took 0.08 s on a debug build.

**Test.** `lookup_count_of_a_bulk_is_independent_of_its_name_count` failed before the fix.

**Cost.** None.
