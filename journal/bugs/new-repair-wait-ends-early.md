# A takeover stopped waiting for the repair of a running owner's log

**Found by** the operator audit, in two ways. Two logs had lost the segments of one bulk, and one owner was killed. The takeover's wait ended when the other owner was paused for 0.6 s, or when the first of its
segments was put back. Searches then saw 11 or 9 of the bulk's 20 rows, with green health.

**Cause.** [The earlier fix](new-accepted-loss-tears-batch.md) derived the wait anew in each attempt, from that owner's reply and the end of its log. Nothing stored the proof.

**Fix.** The claimant confirms the other log's loss with a GET and probed listings, and stores a repair marker in its own log. Only the operator's deletion of it ends the wait.

**Test.** `wait_for_the_log_of_a_running_owner_outlasts_a_late_reply_and_a_partial_repair` failed in 8 of 8 seeds. Both of the audit's scripts now find all 20 rows.

**Cost.** This repair now needs the deletion of a marker, as every other loss of a log's end does.
