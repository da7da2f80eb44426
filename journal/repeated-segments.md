# Repeated segments

**Problem.** The local peak sent 830 PUT/s, which cost five times as much as its machines, and 1% of slow PUTs doubled the write p99.
[wal-policy.md](wal-policy.md) had rejected repeating *every* unfinished segment, for its 4.8 times the bytes.

## Decisions

- **An object repeats only its predecessor**, and only while that is not stored. An idle log therefore repeats nothing.
- **Every epoch ends with two objects**, also one of an earlier format. A claimant need not know which format the former owner has switched to.
- **A seal can stay inside an epoch**, where the next object overrides it. Sealing the second position first would avoid that, for one more sequential PUT per failover.
  Code that took the first listed seal for the end now reads the next object, unless the end is recorded.
- **One lost object can take two segments with it.** A repair needs the operator's confirmation only if no single object explains the gap.
- **A lost seal admits one PUT of the former owner**, and with repetition either of the two does. More seals do not help, and a clock-free check needs a GET after every PUT.
  So only an owner whose coordinator was silent for 0.4 s, or has been heard for less than that since, read the manifest before it voted. That lost writes too, and [lost-seals](lost-seals.md) has replaced it.
- **The format changes within an epoch**, once the owner has stored a manifest that release 0.2.0 cannot claim.
- **The interval is a quarter of the median PUT latency beyond 10 ms.** A rule by bytes, with 20 ms below 200 KB, was not built: its modelled p99 at low load is 107 ms.
- **Repetition pauses for 30 s** when pings queue or a segment takes 0.5 s, because the doubled bytes would halve what a saturated link carries.

## Result

In the simulation's virtual time, with four shards on four nodes and 100 batches a second (`repetition_hides_slow_puts_from_acknowledgements`, three seeds):

| Write p50 / p99, ms | Healthy store | 1% of PUTs take a second |
|---|---|---|
| 5 ms interval, as before | 69-70 / 83-84 | 70-71 / 148-159 |
| Repeated, with the store's interval | 63-64 / 83-84 | 62-64 / 86-94 |

One real node with four shards at 30,000 writes/s, one run of 15 s each. The machine was overloaded, so its latencies mean nothing, and 300 bulks a second did not fill every interval.

| Store | PUT/s before | After | Bytes stored per byte, before | After |
|---|---|---|---|---|
| 20-80 ms | 496 | 344 | 1.2 | 2.1 |
| With 1% slow PUTs | 574 | 357 | 1.2 | 2.2 |
| 60-200 ms | 448 | 133 | 1.2 | 2.0 |

The local peak of `b8605749` and of 0.2.0, alternating on a quiet machine, three runs each:

| Store | PUT/s, 0.2.0 | Now | Write p99, ms, 0.2.0 | Now | Busy cores, 0.2.0 | Now |
|---|---|---|---|---|---|---|
| 20-80 ms; 60 s | 827-830 | 422 | 121, 108, 100 | 100, 101, 100 | 20.9, 21.1, 20.0 | 15.5, 16.7, 17.1 |
| With 1% PUTs of 0.5-2 s; 25 s | 829-833 | 417-424 | 236, 225, 229 | 102, 112, 108 | 19.7, 19.5, 20.4 | 14.9, 16.7, 16.6 |
| 60-200 ms; 25 s | 821-822 | 158-159 | 220, 219, 219 | 234, 237, 238 | 19.0, 19.2, 19.0 | 14.9, 16.4, 16.1 |

The store receives 3.0 bytes per byte instead of 2.1. Every run missed the service levels, the new ones with a write p99 right at the limit of 100 ms. **Not measured:** a limited link.
