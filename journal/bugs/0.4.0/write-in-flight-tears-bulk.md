# A write in flight makes a bulk exceed its forecast, so it is applied in part (partly open)

- **Found by:** the developer of the [admission of bulks](overloaded-shard-tears-bulk.md).
- **Symptom:** a write sets a row to 1 MiB while the store delays its PUT. A bulk of 600 scripts that append to that row is forecast on the small row, and its later items get 429 while the others are applied. That breaks CORE-2.
- **Cause:** a forecast sees only applied writes. A shard ends a bulk's exemption at three times its forecast plus the output limit, because the bulk could otherwise exhaust the memory at each replay.
- **Fix:** a reservation names each row that its write enlarges by 64 KiB, or changes with 16 operations whose cost follows the row (`replica/write_capacity/rows.rs`). The owner refuses it if this write and another one can add over 2 MiB to each other's output,
  and the other one is running or has ended since the forecast started. The gateway then forecasts again. Counters on a hot row do not conflict, because they enlarge nothing. The commit protocol is unchanged.
- **Model:** four writes on one row, of which three depend on its size and three enlarge it, each with the steps clock, snapshot, reservation, apply and release. None of the 2,541 states applies an outdated forecast, and all writes can end from each.
  Without the ended writes, 353 transitions do; without the check of an enlarging write against the running ones, 648. It assumes that no message and no reservation is lost.
- **Test:** `test_concurrent_growth.py`, the former expected failure.
- **Cost:** a write with a document of 64 KiB takes a call to its owner. Conflicting writes wait for each other, and get 429 after 10 s.
- **Open:** a small write can make scripts expensive without naming a row: it sets a flag that they test, or is a single script that enlarges the row. A new owner also lacks its predecessor's reservations.
  The expected failure is `test_bulk_is_atomic_when_a_small_write_makes_its_scripts_expensive`. Three designs were considered and not built:
  - Never ending the exemption turns the partial bulk into a crash at each replay.
  - A check before the vote must treat every write to a script's row as a conflict, since a script's worst case is 8 MiB per run. Bulks of counters on hot rows would then abort each other indefinitely.
  - Keeping only a row's last version of each batch in the memtables bounds repeated changes of one row, but not scripts on many rows.
