# A change of settings was applied twice, and undid a later one

**Found by** the second catalog audit, also on dd3df4c. After a lost reply, `gc_deletes` fell back from 2 h to 1 s, and a cancelled split started again.

**Cause.** The gateway repeats an unanswered request, and unlike other catalog changes this one had no token.

**Fix.** From cluster version 3 on, it has one for all its attempts.

**Test.** `settings_change_whose_reply_is_lost_does_not_undo_a_later_one` failed before. **Cost.** A request that changes nothing stores the catalog too.
