# A shard's move pauses writes for over a second on a store with a limit per key (open)

- **Found by:** the developers, as a known issue of 0.3.0.
- **Cause:** a takeover writes the manifest twice, for its claim and for the end of the former epoch. The store accepts the second PUT only a second after the first.
- **Failed attempt:** after a handover, the successor only checked its claim, and stored the end with its next commit. The pause fell to 0.11 s. The directed tests of lost and late segments passed, and one of a handover's pause failed with 292-325 ms, which was not examined.
  It was not kept. The successor then acknowledges writes while only the seal says where the former epoch ends, until a flush that can be minutes away. The recorded end is what still decides after the store has [lost that seal](../../lost-seals.md), and no model was checked without it.
- **Not tried:** one PUT for both after the former owner's own seal, or the end in an object of its own. Each changes the protocol of fencing, and the second also the format.
- **Test:** `known_issue_move_of_a_shard_pauses_writes_for_a_second_with_the_key_limit`.
