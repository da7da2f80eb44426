# An import over a slow link stopped with 408

**Found by** the operator audit, at 8 Mbit/s. 32 bodies of 2 MiB shared the link, and all exceeded the node's timeout.

**Cause.** Import did not repeat a 408, and never lowered its concurrency. A retry alone would time out again.

**Fix.** Each 408 removes one connection, down to one, and the request is repeated.

**Test.** `request_that_got_408_is_sent_again`. **Cost.** The concurrency does not rise again within a run.
