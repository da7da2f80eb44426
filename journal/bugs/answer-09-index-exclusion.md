# An exclusion in a list of indexes was ignored

Found by the catalog audit: `PUT /shop-*,-shop-2/_settings?ignore_unavailable=true` split `shop-2`.

**Cause.** `-shop-2` was taken for a missing index. Four places matched such lists, each with its own code.

**Fix.** One function applies the list in order, for index requests, health, and the indexes and names of alias requests.

**Tests.** `index_list_omits_the_excluded_indexes`, and cases of the differential test. There is no cost.
