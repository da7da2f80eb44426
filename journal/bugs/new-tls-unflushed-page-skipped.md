# A scroll page whose end stayed in the TLS buffer was skipped

**Found by** the paging audit. A page exceeded the socket buffers by less than about 80 KB, and the client stalled until `--idle-timeout`. It got a truncated body,
and its repetition of the first id got the next page.

**Cause.** The response counted as [sent](new-scroll-lost-middle-page.md) before the flush, while the TLS stream still buffered its end.

**Fix.** It counts as sent after the flush, so the scroll ends and the repetition gets 404.

**Test.** `response_in_the_tls_buffer_counts_as_unsent` failed before.
