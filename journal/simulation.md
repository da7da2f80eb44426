# Deterministic simulation

The WAL, commit and coordinator code had run only without faults. `docs/testing.md` describes the simulator. This entry
records its design choices, the bugs that it found, and what each seeded defect needed. Seed numbers belong to the
commit at which they failed: all components draw from one generator, so any change of behavior renumbers the runs.

## Choices

- **Exact checking instead of a search.** A linearizability search over multi-key batches with unknown outcomes is
  exponential, and was not built. Each write carries a counter row and a receipt row per shard instead, so the order is
  read from the result and one pass checks every answer exactly. The price is that the rows are a little artificial.
- **Durability is observed in the store.** The store records when a WAL segment first held each write, so an early acknowledgement
  fails at once (first write of the first seed) and needs no well-timed crash.
- **A subset of the fault kinds per seed**, with durations from four ranges around the protocol's timeouts.
- **Monotonic clock jumps without exempting reads.** A jump could end a lease early, which the design excludes. The
  store therefore fails the lease PUTs of that process for 1.5 s, and every check stays on.
- **Cost.** A seed takes about 75 ms of CPU for about 17 virtual seconds (release without LTO, on a shared machine). The
  leak check needs 150 idle seconds, so only 2% of the seeds run it.

## Bugs

| Bug | Effect | Found by | Fix |
|---|---|---|---|
| The coordinator accepted a watermark from a standby without raising its own clock | **Stale read.** With the owner's clock ahead and its reports lost, the next epoch committed below the read timestamp | Review; a directed schedule then failed in 7 of 8 seeds. Random seeds did not find it | The coordinator observes each reported watermark |
| A reopened standby accepted a late watermark of a replaced owner | Could answer a query that was routed to its earlier engine at a timestamp that it had not reached | Review only; not reproduced | Replication counts only from the current epoch |
| A gateway kept asking about a batch that a shard had forgotten | No write through that gateway for 20 s | 11 of the first 5,000 seeds (1293, 1761, 1996, ...) | It reports an unknown outcome at once |
| An isolated coordinator won its released lease back after 600 ms | With a slow store it removed the majority, which stayed unavailable | The slow-claimant test, seed 3 | It waits a full lease |
| A batch that was logged before a freeze and committed after it scheduled no further freeze | It stayed in the memtable until the next write | Seed 3921, 1 in 35,000 | A non-empty memtable schedules a freeze |
| A pending prepare held the last freeze's replay point back | An idle shard kept those WAL segments | Seed 11620 | Such a freeze schedules another |

No run lost, duplicated or split a write. A wrong guess: 20,000 clean seeds of the first fault set looked like enough,
but that set missed 7 of 27 seeded defects in 600 seeds each, and the stale read above.

**Not fixed.** If the coordinator dies while another node is cut off from its peers, that node can win the election and
remove the others, which then refuse requests until the partition ends (from review). The store is the only arbiter,
and there is no quorum.

## Seeded defects

| What it took | Defects |
|---|---|
| The first fault set, within 100 seeds | `acknowledgement-before-put`, `acknowledgement-before-visible`, `durable-past-gap`, `flush-before-settled`, `half-committed-batch`, `missing-seal`, `no-lease-expiry`, `no-refusal-memory`, `no-term-start`, `read-on-former-owner`, `replay-point-past-pending`, `running-job-collected`, `stale-base-row-at-handover`, `stream-gap-ignored`, `unverified-cache`, `vote-before-durable` |
| The first fault set, within 600 seeds | `dropped-tombstone` (the next insert usually reuses the row id), `forgotten-as-aborted`, `no-lease-wait`, `no-prepare-age-limit` |
| Added faults: loss of the cluster state message, a pause that hides the replacement, clock jumps | `seal-deleted`, `watermark-of-former-epoch`, `no-clock-limit` |
| A directed schedule | `answer-for-later-epoch`, `no-manifest-recheck`, `prepare-for-any-epoch`, `stamp-before-resolution`, `unobserved-standby-watermark` |

The last group hides behind a second defense. A replaced owner notices its fence at its next freeze or reads the new
state from the store, so `answer-for-later-epoch` needs an idle owner without a store. `stamp-before-resolution` needs
seven simultaneous faults, because any report carries the high stamp to the coordinator's clock.
`stale-base-row-at-handover` shows as failed reads and shards that do not open, not as a wrong row.

## A run without a bound

One process grew to 123 GB under a seeded defect. Of the 28 defects, 300 seeds each under `ulimit -v`, 27 stayed below 300 MB, and
`stale-base-row-at-handover` used up the limit within 3 s. The guess was a storm of messages at one virtual instant, which a count of
polls would catch. It was a loop inside one job: a merge passed descending versions to the stored segment's writer, a subtraction
wrapped around in the release build, and the bucket table never ended.

The writer now refuses that order, and 1,500 seeds with the defect stay at 240 MB. Since any such loop keeps virtual time from
advancing, a watchdog thread also limits real time and memory. Without the writer's check it ends seed 1 at 1.2 GB. Without a defect,
4,000 seeds on 8 threads peak at 352 MB, against a limit of 2 GiB.

## Failover in virtual time

The slowest request through the other nodes, over 30 seeds per cell: 4 nodes, 4 shards, one standby, PUT 20-80 ms.
These times include no CPU cost.

| Node is | Owner: write / search (ms) | Coordinator: write / search (ms) |
|---|---|---|
| killed | 1,400 / 132 | 2,259 / 2,207 |
| frozen | 1,384 / 132 | 2,245 / 2,188 |
| isolated | 1,407 / 132 | 1,653 / 1,573 |
| unable to send | 1,359 / 131 | 2,138 / 2,108 |
| unable to receive | 1,787 / 132 | 2,128 / 2,069 |
| cut off from the store | 1,511 / 6 | 2,124 / 689 |
| draining | 398 / 6 | 456 / 311 |

While a node joins, the slowest write takes 453 ms and the slowest search 6 ms (60 seeds).

## Long runs

| Code | Seeds | Failed |
|---|---|---|
| `85ab359`, with `directory/record.rs` of `ca4ed94` so that it compiles | the first 70,000 | 1 (seed 11620, above) |
| `4389142`, with every fix | 23,000 from 100,000 on | 0 |
| `e8c2776` | the first 100,000, on 28 cores in 4 minutes | 0 |
| `4e33f35` | 4,000 from 700,000 on | 0 |
| `721ff88` | 15,000 from 710,000 on | 0 |
| `8485d08` | 100,000 from 800,000 on, on 8 cores in 11 minutes | 0 |

No seed has a search that needs a second phase; `freshdex bench` checks those.

The first run of `scripts/seeded-defects/run.sh` was stopped on an overloaded machine, after it had caught 11 of the 28 defects (the five directed ones and
the six of the acknowledgement, seal, tombstone, handover, batch and former owner). The other 17 were caught by applying
their patches one by one on earlier commits.

On `4e33f35` the script caught 27 of 28 and missed `prepare-for-any-epoch`. The schedule still reached its state, but
with the defect only 56 of 200 seeds fail, and none of the 8 that the test ran did. A change of timing or placement
redraws the seeds, so 8 of them miss on about one commit in 14. The test now runs 64, and the script catches all 28 on
`8485d08`. The failure rates of the other directed tests under their defects were not measured.

## Faults and checks of a seed

`--store-grace` is 4 s instead of 15 s, and with an odd number of shards, deletes expire after 200 ms.

| Target | Faults |
|---|---|
| Process | crash of one or all nodes, with the cache kept, emptied or corrupted; pause, also at a chosen store request of a takeover; blocked thread pools; drain; join |
| Clock | rates that differ by up to 4.7%; wall clock errors of up to a day; forward jumps of the monotonic clock, after which that node's lease PUTs fail for 1.5 s; pauses that stop it, after which it catches up only where the [clock assumption](../docs/guarantees.md#clocks) requires that |
| Network | loss, delay and reordering; two-way, one-way and partial partitions; loss or delay of one message type |
| Store | errors, 409, lost replies, requests that take effect late or after their sender has died, long tails; outages per node, method or object kind; bursts of wrong 404s; a manifest, segment or table file that is missing for a while; after the other faults, lost seals, markers, links and pool objects, which return in a random order |
| Operator | paused merges, flush, forced merge, deletion and re-creation of a second index, also with another mapping while every node is asked about it; fields that are added to a third index under writes and searches; a staging node on a copy of the store |

| Failure | Meaning |
|---|---|
| `lost write` | An acknowledged or observed write is missing after the final restart |
| `partial write`, `partial read` | A batch is stored, or visible, on only some of its shards |
| `duplicate write` | A request was applied twice |
| `refused write applied` | A write that failed with a retryable error took effect |
| `early acknowledgement`, `dirty read` | A write was acknowledged, or visible, before the store held it |
| `stale read` | A read missed a write that was acknowledged or read before it started |
| `wrong answer`, `wrong result`, `write order` | Rows, item results or the order of writes differ from the model |
| `wrong total`, `wrong aggregation`, `wrong order`, `wrong score` | The match count, the `terms` and `stats` of the prices, the order of hits or a vector score differs from the model |
| `coverage` | In 256 seeds, no fault of some kind took effect. A partition, for example, counts only if it lost or delayed a message |
| `liveness` | Without faults, the cluster is not green in 15 s, a node fails requests for 10 s, or merges stop |
| `leak` | After 150 idle seconds the store has obsolete WAL segments, files or indexes (2% of seeds) |
| `panic`, `unexpected error` | A task panicked, or a request failed with an error that no fault explains |

## Child patches and upgrades

The variant `child-patches` was meant to show [the lost patch of 0.3.0](bugs/0.4.0/child-patch-lost-with-copy-to.md) at cluster version 4, and passed there twice.
Its first version requested each row's source, like the sales. It also encoded every operation with the newest semantics version, whatever the cluster's. With the cluster's version, 5 of 6 seeds fail at version 4.
Six of about 550 further seeds then failed at version 5. The check had timed a patch from its start on the node, so one that a paused node began after its client's timeout counted as sequential.

The variant `upgrade` starts at cluster version 3 or 4, and kills and upgrades the nodes between two rounds of faults. Its scripts have the cluster's semantics version, and its other writes the newest one.
All nodes run the current code, so it tests the gates, and not the earlier releases.

## Checks of release 0.3.0

**Seeds.** A seed now takes 0.37 s of CPU (thin LTO, a shared machine). The profile is flat: no function but the allocator's has over 4%.

| Code | Seeds | Failed |
|---|---|---|
| `1596794f` | about 600 from 900,000,100 on | 1: a pool kept the records of an idle shard (900000347). Later runs did not show it |
| `5cae96b0` | 6,500 from 920,000,000 on, in finished ranges | 5, and 2 in unfinished ranges, all from the cause below. They pass on `2f517483` |
| `2f517483` | 50,000 from 930,000,000 on | 0 |
| `034fa14d` | 9,000 from 940,000,000 on | 0 |

A crash loop leaves a registration per process. With over 16, a node that is no voter [took part in elections only at random](many-nodes.md), and with 44 a lone
one waited for over 20 s. The registrations now count half as much in each round. Doubling the contenders instead would have let all nodes of a large cluster ping each other after a store outage.

**The watchdog** ended healthy runs at a low priority, because it counted their wait for a CPU. It now subtracts the run delay that the kernel reports.

**One build for the defects.** A build per defect would take hours. 148 of 151 patches change only function bodies, so each becomes a branch on an
environment variable. All of them take 80 minutes of CPU. Eleven were not caught at first:

| Defects | Why | Change |
|---|---|---|
| `checkpoint-files-collected` | It applied with fuzz at another line, and did not compile. CI's dry run cannot see that | The patch |
| `claim-without-quorum`, `removed-node-claims`, `tie-after-release` | The majority claimed first or replaced the isolated node before the check, and a draining coordinator now picks its successor | Tests that delay the majority's claim |
| `last-section-ignored` | The shared log stayed busy, so it needed no seal | A test with an idle one |
| `collected-fragments-overwritten` | The owner learned of its successor from the store | The test holds those requests too |
| `pool-not-sealed`, `shared-log-not-sealed`, `single-seal-ends-epoch`, `single-seal-ends-shared-log` | The new confirmation of each segment is a second defense | Their tests also run without it |
| `stale-base-row-at-handover` | Another seed aborted the process first | The script then repeats the run on one thread |

**Reproductions.** 116 of the 117 scripts of [the earlier bugs](bugs/README.md) pass on `865a8318`. The other is [open by choice](bugs/new-upgrade-opens-lost-shard.md).
No script needed the new log's paths. The one for pgsync needed the settings that the manual now gives.

## A wrong 404 for a table file

After the schedules had changed, seed 125 failed with `TableLost` for a write. A burst of injected 404s had covered a shard's table files during a split, which a node cannot tell from their loss.
The check accepted that 503 after a removal, a corruption or an empty listing, and now also after such a 404. The refused write must still never be applied.
