# The owner of an idle shard neither repaired nor reported a lost table file

**Found by** the protocol audit and the operator audit. A table file that was deleted from the store over a minute after the last write stayed absent under green health, until the last copy went with a cache.

**Cause.** The repair is part of garbage collection, which ran only after a commit or a job, and once more 60 s later.

**Fix.** It now also runs every 16 s on an idle shard, which reports a lost manifest too. With 30 s at first, the reproduction's limit of 22 s held only by chance. A node starts at most one such pass per second.
Two related gaps are closed: a chunk with the wrong size is uploaded again like an absent one, and a file that cannot be repaired no longer keeps the later ones from it.

**Test.** `owner_of_idle_shard_uploads_lost_and_truncated_table_files_again`.

**Cost.** Two LISTs and one GET per pass, so at most three requests per second for an idle node with one store endpoint.
