# The directed simulations ran without packs

**Found by** the review of the tests' history. With packs again, four tests failed.

| Test | Cause | Change |
|---|---|---|
| `node_with_light_packet_loss_in_one_direction_stops_delaying_the_others` | Omitting a node's worst path biased its loss ratio down | That path counts with the ratio of the second worst. Of 100 seeds, 9 failed before, and 3 after. The test's 8 pass |
| `drain_does_not_wait_for_a_straggler_to_recover` | [A bug](new-drain-to-outdated-standby.md) | Fixed |
| `merge_fetches_a_corrupt_input_again` | Its fault replaces files, and a merge reads a pack through the intact earlier mapping, so the expected new epoch has no cause | It stays as it was, without packs. `merge_of_packs_is_unaffected_by_replaced_cache_files` checks the stored rows with packs |
| `isolated_minority_is_never_elected_during_a_rolling_restart` | Its replacement machine was outside the partition. As the coordinator it let the minority join, and another node then reached no replica of a shard | The partition includes the replacement machines |

Two of these failures had further causes: [light packet loss](new-light-packet-loss.md) and [the partial partition](new-partial-partition-fails-searches.md).
