# The cluster crate's modules, and its transport

## Problem
One object with 22 fields, one context and one message enum put 31 files into an import cycle, so no two protocol changes could be made side by side.

## Messages without a cycle

| Option | Verdict |
|---|---|
| One enum at the bottom | It names every module's types, which is the cycle |
| One enum at the top, and a type parameter on the context | The parameter reaches almost every signature |
| Encode at the sender | A node's messages to itself would copy their payloads twice |
| **A header with a kind, and a body that is a boxed value or encoded bytes** | Built. A relay forwards the bytes without decoding them, and a reply is decoded by its caller, which knows the type |

Separate crates would enforce the order by themselves, but would make most items public. A test reads the imports instead.

## TLS between peers
rustls has no external pre-shared keys. Raw public keys need a custom verifier on both sides. A self-signed certificate, whose key every node derives from the
cluster's secret, works with the standard verifiers. One plain byte before the handshake names the link, because a socket can change its Tokio runtime only
while nothing wraps it; the greeting repeats that byte under TLS.
