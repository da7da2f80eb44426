# The shown `earliest_time` was often outside the history

**Found** in the list of known bugs: 3 of 7 restores to the time that the status page had shown 20 s before got a 400.

**Cause.** The page showed the window's start, which advances in steps of up to a minute.

**Fix.** For a history that has reached its retention, it shows a time two steps later. Retaining two more steps was rejected, because it would extend the deadlines of deleted data.

**Test.** `earliest_time_stays_restorable_for_an_eighth_of_the_retention`.

**Cost.** The shown history is up to two minutes shorter than the restorable one. It needs cluster version 5.
