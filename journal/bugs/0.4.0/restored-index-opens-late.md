# A restored index opens late after random faults (open)

- **Found by:** the developers, with more seeds of `copies_hold_under_random_faults` than CI runs.
- **Symptom:** at 2e0be265, 2 of 300 seeds failed a check of liveness. In seed 279, a copy was red 15 s after the faults, with "owner 2 is still recovering the shard from the store". In seed 285, a read of a copy did not end within its deadline. At ee8ad67d, seed 45 of 100 failed like the first. No seed gave a wrong row.
- **Cause:** not traced, and no fix was tried. It is not known whether those shards open later.
- **Test:** none, because any change of the schedules moves such a seed. `FRESHDEX_SIMULATION_SEEDS=6000 cargo test --release -p freshdex-simulation copies_hold_under_random_faults` runs 300.
