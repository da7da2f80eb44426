# A starved coordinator is replaced during a large mapping change (open)

- **Found by:** the developers, as a known issue of 0.3.0.
- **Symptom:** the merge of a mapping takes 3 s, and each coordinator stops for 2 s within 0.5 s of its election. The change gets 504.
- **Cause:** the coordinator merges the mapping, and a node that is silent for the lease's 500 ms cannot be told from a dead one. No term lasts as long as the merge.
- **No fix was built.** A longer lease would delay every failover, and repeating the change on the successor meets the same fault. A fix must merge on the gateway and send the result with the version that it rests on, which is a new protocol.
- **Test:** `known_issue_coordinator_that_is_starved_during_a_mapping_change_is_replaced`.
