# Copies of a large catalog saturated the coordinator's links

**Found by** the core audit: with peer links of 5 MB/s, creating 35 to 40 indexes of 900 fields made the cluster red, and it stayed red.

**Cause.** Every revision sent the whole state with all mappings to each node, and each report of an older revision queued another copy. The copies delayed heartbeats,
and each resulting removal was another revision.

**Fix.** At cluster version 3, a state omits the definitions and templates that its receiver has (`coordinator/state_updates.rs`). At any version, a state is sent again only
after the time that the last copy takes at 1 MB/s.

**Test.** `index_creation_sends_no_definition_of_another_index`. Without the fix, the first creation sent 1.3 MB and the eighth 10.2 MB.

**Cost.** One new peer message. A lost state is repeated 1 s later per megabyte.
