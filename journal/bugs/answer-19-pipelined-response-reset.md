# A draining node reset a pipelining client within a response

Found by the clients audit. The response to an applied bulk ended with `ECONNRESET`.

**Cause.** Closing a socket with unread input discards its unsent output. The input was consumed first only if the current request was unread.

**Fix.** Every connection that the node ends after a response is read until the client closes it, or until the discard timeout.

**Test.** `last_response_of_a_drain_is_not_reset_by_a_pipelined_request`.

**Cost.** A client that ignores `Connection: close` delays a drain by up to 5 s.
