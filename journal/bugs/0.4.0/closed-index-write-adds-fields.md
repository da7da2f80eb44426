# A write that a closed index refused still changed the mapping

**Found by** the writes tester. A document with a new field got 400 from a closed index, and the field was mapped for good.

**Cause.** The gateway had the new fields mapped before the commit checked that the index is open. Its check of `blocks.write` came first, but raced with the block.

**Fix.** The coordinator installs no dynamic field in a closed or blocked index. A check in the gateway alone would have kept the race.

**Test.** `definition_changes::write_that_precedes_a_block_adds_no_field_after_it`.

**Cost.** None.
