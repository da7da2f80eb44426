# Shards lacked a standby for up to 96 s after repeated faults

**Found by** the history audit. After the sixth starvation of one node, health was still yellow after 65 s.

**Cause.** Each relapse doubled the 3 s until a node serves again, up to 32 times.

**Fix.** That period stops at 24 s, so it stays under a minute if an election restarts it. The hold-down of ownership still grows to 32 times.
The reproduction was green after 3.7, 6.5, 12.5, 24.6, 24.6 and 24.5 s.

**Test.** `node_recovers_within_a_minute_after_many_relapses_and_an_election`. Its first version passed without the fix, because its hold-downs expired between the faults.

**Cost.** A node that is slow only under load can relapse as a gateway and standby every 24 s instead of every 96 s.
