# A catalog change was applied twice after a thousand other requests

**Found by** following an untried lead, in the simulation. The reply to an alias swap was lost. Another client moved the alias on, and sent 1,100 settings requests without effect.
The gateway's repetition then moved the alias back.

**Cause.** The coordinator recognizes a repetition by the latest 1,000 tokens. A request without effect needs one too, because its repetition can have an effect.

**Fix.** A change carries the catalog version at its start. The coordinator applies none whose token may have been evicted since. The gateway then starts again if it has sent only
one copy, and otherwise answers 504.

**Test.** `delayed_copy_of_a_catalog_change_has_no_effect_after_many_other_requests` (simulation) failed on 2 of 2 seeds.

**Cost.** A new peer message, from cluster version 3 on.
