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
- **The missing rule:** no write may reach a bulk's rows between its forecast and its apply, and only the owner's prepare sees all writes. In a [model](../../lease-models.md#reservations-of-bulks), two checks there suffice, also across a takeover:
  the bulk is refused if one of its rows has changed or has a pending write, and each write to those rows is refused while the bulk is pending. Either check alone, or a forecast that waits for the pending prepares, does not.
  That is a lock per row, and was not built. The control loop would have to decode the keys of each prepare, a refusal aborts all requests of its batch, and bulks of scripts on a hot row would commit one at a time.
- **Failed attempts:** both were built, and run on a node of 1 GiB, where a write in flight sets the flag of 1,500 scripts that append to a row of 1 MiB. Without them, 260 items are applied and 1,240 get 429.
  - *An exemption that never ends.* The node exceeded its memory and was killed, and again in the replay after its restart.
  - *A forecast that charges each script with a rewrite of its row, whatever branch it takes.* That bulk got 413 as a whole. But so did 3,000 increments of a counter in a row of 200 KiB on an idle node, which otherwise succeed.
    And a bulk of 600 scripts that build 1 MiB from a small row once the flag is set was still torn, after 261 items.
