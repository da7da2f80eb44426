# An update by query silently left a member unmapped

**Found by** the apply audit. With prices of 10 and 9.99 in one array, or at the limit of fields, it returned 200 and queries missed the row.

**Cause.** Any error discarded the whole top-level member.

**Fix.** Such a member is mapped path by path, by its widest value. The limit of fields fails the request.

**Test.** `update_by_query_maps_mixed_values_or_reports_the_field_limit`.

**Cost.** At the limit of fields, the request fails until the limit is raised.
