# A field that is added during a split makes writes wait for a reload of the children

**Found by** the catalog audit: with 1M rows and a new field every 2 s, the slowest patch took 7 to 8 s.

**Cause.** A preloaded child could not advance to a manifest with a later schema version. It loaded all rows again while it still
reported itself as preloaded, so the coordinator closed the parents.

**Fix.** The child appends the new columns and families, as an open shard does, and then applies only the new row records. The audit's
script now sees 2.0 s, on a heavily loaded machine.

**Test.** `preloaded_child_advances_across_added_fields`.

**Cost.** None known.
