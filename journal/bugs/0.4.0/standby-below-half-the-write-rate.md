# A standby below half the write rate stays behind (open)

- **Found by:** the developers, as a known issue of 0.3.0.
- **Symptom:** of two nodes, the standby applies 30% of the write rate. Health stays yellow until the load drops.
- **Why no fix is possible:** without another node, the shard is green only once this standby has applied every write, so the writes must slow down to below its rate. One faulty standby would then decide the index's throughput. Yellow is the true state.
- **Failed attempt:** the standby exerted [pressure](../../catch-up.md#a-standby-that-does-not-gain) down to a tenth of the write rate instead of a half. After 80-85 s, only 25-31% of the writes remained, which fails the test's bound on them in all 4 seeds.
- **Test:** `known_issue_standby_below_half_the_write_rate_stays_behind_without_a_free_node`.
