# A store that briefly hid its objects left shards red until an operator acted

**Found by** the store audit. For 4 s, GETs got `NoSuchKey` and listings were empty.

**Cause.** One empty listing sufficed for a repair marker.

**Fix.** The claimant writes `listing-probe` and lists again. Only a listing that shows the probe proves a loss.

**Tests.** `listing_that_omits_all_objects_needs_no_confirmation` failed before the fix.

**Cost and remainder.** One more PUT and LIST per attempt while a loss shows. A store that hides only old objects cannot be told from one that has lost them.
