# Documents at the limits of size and depth failed

**Found by** the clients and operator audits. `_bulk` refused a row of exactly 8 MiB that `_doc` took, and a row with a member of 1,000 levels failed each
highlighted search that hit it, and an `_mget` with differing filters.

**Causes.** The bulk parser counted the line break. A write limits the depth of each member, and those reads applied the same limit to the whole source.

**Fix.** A source line is trimmed, and whole sources are parsed with a limit that includes their root.

**Tests.** `line_break_does_not_count_towards_the_size_of_a_document` failed before the fix. A first test of the depth passed without the fix, because its
`_source` filter left the deep member out; `deepest_accepted_document_can_be_filtered_on_the_gateway` replaces it.

**Cost.** None.
