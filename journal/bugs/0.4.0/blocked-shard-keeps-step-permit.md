# A blocked shard stopped the rebuilds of other indexes

- **Found by:** the core tester, from the code.
- **Symptom:** on a small node, a rebuild into n-grams makes no progress while another index with such a rebuild has an undecided batch.
- **Cause:** the node has one permit for such steps. A shard kept it until its step was applied, which follows every earlier batch.
- **Fix:** a shard whose oldest batch has been undecided for 2 s takes no permit. It returns its own if only other shards' votes are missing. It keeps it if its own log stalls, because in a store outage every shard would otherwise log a step, and all would be applied at once.
- **Test:** `blocked_shard_delays_no_rebuild_of_another_index` covers the refusal. The return has no test.
- **Cost:** a step without its permit is applied beside the others once its shard continues.
