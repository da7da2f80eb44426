# Stopping a node without a failed request

A rolling restart of 8 nodes at the full peak failed 1,930 writes, about 19 bulks. Long runs without any restart failed a few
hundred with "connection closed". The tests saw neither: they counted failures only through the nodes that kept running, and
their clients have small pools. Both effects were reproduced locally. The 8-node runs were not repeated, so that these causes
explain all of their failures is an inference.

## Requests that race the close of an idle connection

The first two attempts to reproduce it failed nothing: 23 restarts of 4 nodes at 4,000 writes/s. The missing condition was a large
pool. A stopping node closed its listener, answered with `Connection: close` for 1 s, and then closed every idle connection. Each
response uses up one pooled connection, so a pool that holds more than a second of requests is still in use at that moment. The
8-node run had stalled for minutes before the restart, which grows the pools.

Local runs: 4 nodes and the generator on 4 busy cores, `--profile single` at 2,000 writes/s for 50 s, and the generator suspended
for 3 s before each of the 6 or 7 restarts. The first and last rows alternated.

| Node | Generator | Failed writes per run | From SIGTERM to exit, under load |
|---|---|---|---|
| old | old | 22, 53, 42 | 1.4-1.8 s |
| old | new | 19 | 1.4-1.7 s |
| new | old | 0 | 2.5-3.1 s |
| new | new | 0, 0, 0 | 2.2-4.3 s |

No request was refused. Without waiting for green, 23 restarts in 60 s of the reference profile and 44 of `single` also failed and
refused nothing.

| Option | Result |
|---|---|
| A longer fixed grace period | Not built: it delays every restart, and a larger pool exceeds it again |
| Close idle connections after 1 s without any request (chosen) | A busy client uses up its pool, meets a refused connection and moves on |
| Send a 503 before closing an idle connection (chosen) | Covers the client whose one request is in transit at that moment. The generator counts it as a refusal and does not resend it |
| Send a 408 instead | Not built: 503 is the status that this API defines as "never applied, retry" for an unavailable node |

The quiet period first counted from a request's arrival. A client that waits for each response then lost its pool whenever one
request took over a second, as a write does while the store's `fsync` stalls. That fits one failure of the pool test on a busy machine,
whose log shows store probes; the test's own message was not kept. The period now counts from the end of the last request.

## Connections that the listener has not accepted

Closing a listener resets its backlog and the handshakes in progress, although those clients may have sent a request already. The
old code emptied the backlog only as far as Tokio had seen it, and could do nothing about handshakes. This was found by reading:
on loopback a handshake takes no time, and no local failure was traced to it.

A socket filter that drops SYNs would delay each new client by a retransmission of 1 s. Instead the listener is bound to an
interface index that does not exist. New clients get `ECONNREFUSED` at once, and the node keeps accepting for 250 ms. A handshake
that `TCP_DEFER_ACCEPT` held half open completed after the change and carried data, on IPv4 and IPv6.

## Closed connections that the generator took for open

The guess was a race with the node's idle timeout. That exists, but the main cause needs no race. The generator checks a pooled
connection by polling it, and Tokio reports every socket as pending once a task has used its budget of 128 operations. A burst
that reached more closed connections than that, at the bottom of the pool's stack, took the next for open. hyper then cancelled
the request without writing it, and the generator counted an unknown outcome. A unit test with 300 closed connections failed
in the same way.

The generator now takes an unsent request back from hyper and uses another connection. It also stops reusing a connection after
4 minutes, before the node's default timeout.

Local alternating runs, one node with `--idle-timeout 2s`, 1,000 writes/s and six bursts of 1 s: 45, 30 and 55 failed writes before,
and 5, 0 and 0 after. Those 5 had been written to the socket. They are the real race, which remains when a node's idle timeout is below
its client's.

## Two tests that had failed once

Each ran 100 times, four at once, at a load average of 130-270 on 32 cores. `single_node_answers_marked_reads_until_the_store_returns` never failed.

`stopping_node_answers_request_on_every_pooled_connection` failed twice in the same half minute, with a 503 for its requests 41 and 57. Both runs ended 24-26 s after the drain.
Its 60 sequential writes had outlasted the node's documented limit of 20 s, so the node was right. A version that started a write every 50 ms without waiting for the previous one passed 100 of 100 runs at a load average of 90-150.
A second reader found it less strict, because it left no time without a running request. The test is now sequential as before for 10 s, and then sends any remaining writes together. Each must get 201.
