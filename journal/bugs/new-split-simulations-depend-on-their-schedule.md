# Two simulations of splits depended on their schedule

**Found by** changes elsewhere that shifted the simulation's schedule. In neither case did the system break a promise.

## `lost_inherited_file_is_uploaded_again_or_named_in_the_status`

**Showed** as "the file was not uploaded again" in 14 of 700 seeds.

**Cause.** The test looked for the file only after 70 s. In the traced seed, it was uploaded again 40 s into the run. At 68-72 s the children flushed and compacted their runs,
which a pause of merges does not stop. No manifest named the file then, and the coordinator rightly deleted it.

**Fix.** The test continues as soon as the file is back, within the same 70 s. It passes all 700 seeds.

## `cluster_grows_without_a_failed_request_and_frees_the_parents_files`

**Showed** as a successful search of 257-265 ms, against a limit of 250 ms, in 3 of 300 seeds.

**Cause.** Each was sent to a node 19-49 ms after its process had started, and waited for the join. In the traced seed, the node read the store for 80 ms and then wrote its registration.
Its first report and its first reads arrived before the peers had found that registration, so each was repeated about 100 ms later.

The guarantees bound searches through the other nodes, and promise that a join fails none. The test also applies the bound to a node that has not joined. It is unchanged,
so about 3% of the changes that shift its schedule will fail one of its three seeds.
