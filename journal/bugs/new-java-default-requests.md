# The default values of Java's high-level client were refused

Found by a clients audit, from the request classes of OpenSearch 3.5. The client itself was not run.

**Cause.** It spells out defaults: `version: -4` for `create`, null options and `version: -3` in `_mget`, and `_source: false` in `_delete_by_query`.

**Fix.** Exactly those values are accepted. `doc_as_upsert` in the URL and `if_seq_no` in an update's body are applied. A first version
of that lost the URL's flag for an upsert with a new field, because the prediction of an update's outcome read only the body.

**Tests.** `default_values_that_the_java_client_sends_have_no_effect` and `size_sets_the_batch_size_and_max_docs_alone_sets_the_limit`.
`list_update_requests` in `tests/compatibility/client_cases.py` compares the updates with OpenSearch 3.5.
