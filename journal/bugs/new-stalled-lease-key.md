# A stall of only the lease's key stops all searches (open)

**Found by** the nodes tester; release dd3df4c has it too. The store held every node's PUTs of `cluster/state` for 10 s, and searches waited 8.8 s. If it held all PUTs, none waited.

**Cause.** The coordinator resigns when a voter's probes succeed while the lease is not renewed. The probes have another key, and the successor needs the stalled one.

**No fix was tried.** A voter could probe `cluster/state` with a false `If-Match`. That changes a rule of the lease: S3 answers 409 to a renewal while another request on its key is in flight,
and the same probes time the takeover by a minority. It was found too late to model and test that.

**Test.** `known_issue_stall_of_only_the_lease_key_stops_searches`.
