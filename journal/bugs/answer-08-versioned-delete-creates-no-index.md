# A delete with an external version did not create its templated index

Found by the catalog audit and the clients audit. In a reordered feed, version 5 then revived a row that version 10 had deleted.

**Cause.** No delete counted as needing an index, although one with an external version stores that version.

**Fix.** Such a delete creates the index, as in OpenSearch.

**Tests.** `only_a_delete_with_an_external_version_creates_a_templated_index`, and cases of the differential test. There is no cost.
