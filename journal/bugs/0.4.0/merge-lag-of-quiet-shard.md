# `FreshdexMergeLagHigh` fires on a healthy cluster with 16 or more indexes

- **Found by:** the operator's tools tester.
- **Symptom:** two green nodes have 20 indexes of three shards, each with at most one write in 5 s. `freshdex_shard_merge_lag_seconds` rises to 291 s. Within 17 minutes, the rule's expression, evaluated on samples of `/metrics`, held for over its 5 minutes for 6 indexes, for one of them for 12 minutes. Merges were not paused, and the alert's action, to resume merges or add nodes, does not apply. That breaks MON-8. With three indexes, the lag stays below the threshold. 0.3.0 has it too.
- **Cause:** with replicas of 16 indexes, `replica/log_policy.rs` defers a quiet shard's freeze for up to 5 minutes, and the lag includes that time. The rule takes the maximum over an index's shards, so shards that flush at different times keep it above 120 s.
- **Fix:** the rule is evaluated per shard. A quiet shard's lag exceeds the threshold for about three minutes, and then returns to zero, so the rule's 5 minutes never pass.
- **Not built:** a higher threshold, which would delay the alert for a real backlog. Leaving the deferral out of the metric, which would no longer be the age of the oldest write.
- **Tests:** `tests/javascript/monitoring.test.js` evaluates the rule with `promtool` on three such shards and a paused one, and failed before. `deferred_flushes_do_not_keep_the_merge_lag_of_a_shard_above_the_alert_threshold` checks its premise in the simulation.
  They replace the finder's test, which required a lag below the threshold at every moment, and not for the rule's 5 minutes.
- **Cost:** paused merges raise one alert per shard instead of one per index.
