# A drain handed a shard to a standby that then had to load it again

**Found by** seed 7 of `drain_does_not_wait_for_a_straggler_to_recover`, once the directed simulations used packs. 4 of 100 seeds failed.

**Cause.** A draining owner handed over to an unhealthy standby at once, although it had just flushed batches which that one lacked. The successor closed its table, and could not
open the new one on a full cache. The shard was red and the drain never ended.

**Fix.** A draining owner commits no flush beyond what a standby has received, unless writes are under pressure. The coordinator waits up to 2 s until an unhealthy
standby has reached the watermark of the drain's start. The unchanged test passes 100 seeds.

**Cost.** Such a drain takes up to 2 s longer.
