# Health turns yellow for moments long after the loss of two nodes

- **Found by:** the tester of the fixes to takeovers, deletes and scrolls.
- **Symptom:** two of three nodes are killed, and the index has the default `number_of_replicas`. Health is yellow for 10 minutes and then green, as docs/api.md says. During 150 later changes of aliases, 69 of 29,571 requests for health got `yellow` again, "1 of 2 replicas; waiting for a node to return". This is one run. By the code, **a3eaca63 has caused it**, and it lasts for the 24 hours for which losses are kept. The preceding build is green in that state from the start.
- **Cause:** `count_desired_replicas` (`coordinator/status.rs`) passes `last_planning_time` as the current time. `defer_reply` sets that to `Time::ZERO` to request a planning, so every loss counts as recent until that has run. It needs `context.now`.
- **Fix:** it gets `context.now`.
- **Test:** none. The tester's run, which takes 10 minutes, was not repeated.
