# Over a slow peer link, a large bulk was aborted at every attempt

Found by a core tester, with 90 MiB over links of 10 MB/s. **Partly fixed.**

**Cause.** A participant asked the others about the batch after 1 s, and one whose prepare was still in transit refused it. The gateway
could also resend an aborted request before the queue's timeout saw it, without end.

**Fix.** A participant adds 1 s per MB above 2 MiB, up to 5 s, before it asks. It estimates the batch's size from its own part. The
gateway checks the write timeout at each abort. The reproduction then commits in 5.4 s without an abort.

**What remains.** A prepare that needs over 5 s is still refused. That age bounds how long owners, also those of the previous release,
remember refusals and outcomes, so raising it alone could commit a batch that another shard has aborted.

**Tests.** `large_batch_commits_although_its_prepares_arrive_seconds_apart`, and for the remainder
`known_issue_batch_whose_transfer_exceeds_the_prepare_age_limit_is_aborted` (simulation).

**Cost.** If the gateway of a large batch stalls and stays a member, the index's writes wait up to 5 s longer.
