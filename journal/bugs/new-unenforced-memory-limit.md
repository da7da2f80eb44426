# A `--memory-mib` that nothing enforces misled the quarantine (partly fixed)

**Found by** the history audit and the disk audit, as the costs of [two](new-kills-quarantine-serving-index.md) [fixes](new-shared-machine-crash-loop.md). Two ordinary kills within 5 s after the heap had passed the option quarantined a busy index for good.
Kills by the kernel after those 5 s quarantined nothing.

**Cause.** The node measured only the lowest of its limits, although it knows only of the machine's and the cgroups' that they are enforced.

**Fix.**

- Those limits are measured separately, and their exhaustion counts whenever the heap passed the option.
- A heap that the process has survived above the option is no evidence, until it has grown by another 1/16.
- A quarantine that rests only on the option is lifted after 20 s. It becomes permanent only if the retry ends with the mark too.

On a real node with `--memory-mib=128`, two kills at 512 MiB were followed by green health 27 s after the next start. With a watchdog that kept killing, the third kill made the quarantine permanent. A real cgroup limit was not tried.

**Tests.** `ordinary_kills_above_an_unenforced_limit_quarantine_no_busy_index` was the expected failure. `quarantine_for_an_unenforced_limit_ends_by_itself`, `kill_during_the_retry_makes_the_quarantine_permanent` and
`kills_at_the_system_limit_count_long_after_the_heap_passed_the_configured_one` are new.

**Cost.** Under a watchdog, the node is killed three times instead of twice. Two ordinary kills while an index grows the heap past the option still close it on that node for 20 s.

**Open.** A third ordinary kill, in the seconds in which the retry passes the option, makes the quarantine permanent: `known_issue_ordinary_kill_during_the_retry_is_permanent`.
Its samples equal those of a watchdog's kill. A process cannot learn who sent SIGKILL, so any rule treats both alike:

| Rule | Under a watchdog | After ordinary kills |
|---|---|---|
| Permanent after N marked kills | N crashes | The same issue, after N such kills |
| Never permanent, with growing delays | Crashes without end, each interrupting the node's other indexes | The index returns |

The watchdog is a documented configuration, and the other case needs a heap above the option and three kills that each hit a period of 5 s. So N stays 3.
