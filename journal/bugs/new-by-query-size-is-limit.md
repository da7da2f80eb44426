# A change by query took `size` for `max_docs`

Found by a clients audit. The Java client always sends `"size": 1000`, so its updates stopped after 1,000 rows, and `size` after
`max_docs: 5` deleted 1,000. Of two different `max_docs`, the URL's won.

**Cause.** Both names set the limit. In OpenSearch, `size` in the body is the size of a batch.

**Fix.** `size` means `scroll_size`, and two different `max_docs` are a 400.

The audit also saw OpenSearch change no row where the first `max_docs` rows of the only page were noops. Freshdex continues until it has
changed `max_docs` rows, as its documentation says. That was kept: OpenSearch 3.5 merely drops the rest of a page, and with
`scroll_size=10` it gives the same 20 noops and 10 deletions.

**Tests.** `size_sets_the_batch_size_and_max_docs_alone_sets_the_limit`, and cases of the differential test.

**Cost.** A request that used the undocumented `size` as a limit now changes every match, as in OpenSearch.
