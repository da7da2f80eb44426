# Truncated files of one index quarantined another index

**Found by** the disk audit. Reads hit truncated files of one index while a batch of another was applied and replayed. That index stayed red. It was a regression of [the SIGBUS handler](new-truncated-cache-file.md).

**Cause.** A read error fails every running batch, and the marker counted every error. An export also read its invalid snapshot before it checked it, which raised another read error.

**Fix.** An error does not count if the replica has recorded a corruption or a read error. An export checks its snapshot first, as searches do.

**Test.** `failed_batch_counts_only_if_the_files_are_intact`. The export's check has no test of its own.

**Cost.** A replica whose batch finds a corruption at every attempt is opened again and again instead of being quarantined.
