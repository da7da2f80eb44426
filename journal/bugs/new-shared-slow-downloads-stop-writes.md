# Equally slow downloads stop writes if every node is a standby

**Closed in 0.3.0** by 472b6bcc ("Blame a node for the store only after a paired comparison"), which ended its expected failure. The text below is from before that.

**Found by** the handover audit, with three shards on three nodes, `--memtable-mib=2` and continuous bulks. While every GET of a table file took 5 s longer, writes got 429 for 10-18 s at a time, and for 15-17 s on `dd3df4c`.
With 2 s, the longest stop was 0.5 s. Nothing is lost. Health also [named missing objects](new-replaced-file-reported-missing.md), which is fixed.

**Cause,** from reading the code. A standby's backlog refuses the index's writes until the standby is [diagnosed](new-shared-slow-downloads.md). A backlog is a symptom only of one node, or of at most a quarter of all,
so it keeps refusing them if every node has one. A download that arrives after the owner has deleted a merged file is repeated for the next manifest, which prolongs the stop.

**No fix was tried.** Admission pressure is what bounds the standbys' memory. Without it they would all fall out of sync, also in an ordinary overload. Two changes of this diagnosis have been undone.

**Test.** `known_issue_equally_slow_downloads_stop_writes_if_every_node_is_a_standby` has stops of 12-15 s.
