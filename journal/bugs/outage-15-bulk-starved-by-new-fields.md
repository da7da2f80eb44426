# A large bulk never committed while another client added fields

Found by the catalog audit: beside six new fields per second, a bulk of 46 MiB was parsed for 31 s and got 503.

**Cause.** Every change of the definition made the bulk start again, and its parse took longer than the interval between changes.

**Fix.** A bulk of 1 MiB or more lists its keys once. It sends the same operations with a later definition if its names still mean that
index, and the schema has only gained paths that those keys cannot form. The reproduction then took 2.8 s on a debug build.

Letting owners accept an older definition was rejected: a row could then miss a field whose mapping was acknowledged.

The first list was an exact set from parsed lines, so a malformed line or over 65,536 distinct keys disabled it. It is now a Bloom filter from a scan of the text.

A bulk whose transfer to an owner took longer than that interval was still aborted each time. It is now [staged](new-bulk-never-commits-slow-link.md),
from 256 KiB once its request is 1 s old, and a repetition with the same operations refers to the chunks that the owners have.

The patches audit showed that one invalid item still starved a bulk: the confirmation of its definition did not accept an equivalent one, and the test of the malformed line
added its field only after that step. The confirmation and the read of rows now use the same loop as the commit (`large_bulk_keeps_its_parse_if_an_unrelated_field_precedes_the_confirmation`, which failed before).

**Tests.** `large_bulk_is_parsed_again_only_if_a_change_concerns_it`, and the two after it, which failed with the exact set.
`slow_write_commits_beside_a_stream_of_new_fields` failed without staging. It replaces an expected failure that required an owner to accept an older definition.

**Cost.** One more pass over a large bulk that meets a change. The filter takes an eighth of the body's size, a false positive costs a
parse, and a prepare must still reach its owners between two changes, or is sent again.
