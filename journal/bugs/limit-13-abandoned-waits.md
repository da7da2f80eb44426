# Waits kept their connection slots after the client had gone

Found by the limits audit. 100 abandoned health requests with a long `timeout` left a node with `--max-connections 100` unreachable.

**Cause.** Nothing read a connection while its request ran.

**Fix.** The connection is watched, and a disconnect ends waits for health, tasks and active shards.

**Test.** `abandoned_wait_releases_its_connection_permit`.

**Cost.** A client that closes only its sending side gets 503 for a wait of over 250 ms.
