# A lost seal

**Problem.** A former owner's PUT succeeds if the store has lost the seal at its position. Its vote then commits a batch that the successor has aborted.
Two local fixes read the manifest after a read-back, and after 0.4 s without a publication. A late cluster state or a stopped clock passed both, and the simulation lost a write with each.

## What no rule can avoid

The PUT is conditional on one key, which looks as it does in a healthy run. The successor never had the segment, and may have told the gateway to send the batch again. A check that
runs *beside* the PUT proves nothing, because the PUT can take effect later. So the owner needs a reply to a request that starts after the PUT's reply, from somebody who knows of every takeover.

| Option | Verdict |
|---|---|
| A GET of the manifest after each PUT | Complete, but 10-30 ms on every write, with a p99 that is already at its limit. It is the fallback, and the only check below cluster version 4 |
| An acknowledgement counts only if the voter's epoch has covered its timestamp | Free, but too late: another shard has committed on the vote, so the batch is torn. And an owner that is coordinator and gateway needs no message at all |
| A takeover first makes the other owners ignore the old epoch's votes | Free on the normal path. It would wait for every owner of the index, and two replaced owners can still commit for each other |
| `If-Match` on a placeholder, so that a lost object refuses the PUT | Twice the PUTs |
| The confirmation of a query's view, by all voters | Two round trips and its pacing, and every write would wait for a stalled standby |
| A majority of the members | Also covers five or more nodes below. On eight nodes it takes 8 messages per segment instead of 2, and two round trips |
| The coordinator within its lease, and one node besides it | Release 0.3.0: one round trip, but it [lost a write](bugs/0.4.0/rejected-coordinator-loses-write.md) |
| **The coordinator, after a GET of its lease record** | Built for 0.4.0. All owners share at most 100 GETs a second. The rest of this entry describes 0.3.0 |

An owner that is not the coordinator is that second node itself, so it only asks the coordinator. The coordinator asks its voters, and takes the first answer. In a handover, the next epoch
exists while the former owner finishes its batches, so the coordinator names the successor, which answers until it starts to seal.

## The model

One segment, two later epochs, two terms, and seals that are lost at any time; up to 2.9M states. A vote must never be beyond the recorded end.

| The coordinator is replaced | 1 node | 2 or 3 nodes | 5 nodes |
|---|---|---|---|
| After its lease has ended on its own clock | Safe | Safe | Safe |
| Before that | **Unsafe** | Safe; on three nodes unless a minority takes over | **Unsafe** if it still reaches a node that does not know |

In the unsafe cases the owner has received exactly the replies of a healthy run, so only a GET or more nodes could tell them apart. A
simulation showed it on five nodes. The model fails without each of ten conditions: any confirmation, its start after the reply, the decided instead of the durable state, the lease, the successor's answer,
the limit of one later epoch, the voter's answer, the terms that the owner and a witness know, and a manifest without any later claim.

## What failed

- A shared segment was refused as a whole. Its PUT can end after its successor's, when one of its shards has already been handed over, and the other shards then failed over: 1.3 s without a write in 6 of 32 restarts.
  A successor that has received the tail now keeps answering, and the manifests fence each shard by itself.
- The model has one segment. An object also makes the segment durable that it repeats, so the query names the shards of both. A successor can read a seal that another shard's takeover
  has written into a shared log, so it stops answering before it reads, not before it writes. Both were found by reading the code, and have no test.

**Not solved.** A segment in the place of a lost first seal looks like one that was acknowledged, lost and put back. Only its writer knows better, and may be dead. The shard is therefore red until it is deleted.
