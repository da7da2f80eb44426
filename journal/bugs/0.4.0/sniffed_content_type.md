# A chunk that started like an HTML tag was unreadable on SeaweedFS

- **Found by** the contracts tester. The store derived `text/html` from a chunk's first bytes, and the index stayed red after a restart with an empty cache.
- **Cause.** Every GET response of that type counted as a proxy's page.
- **Fix.** Such a response counts if a listing shows the key with the same size and ETag (`validation/html_objects.rs`). That covers the objects that are already stored.
- **Rejected.** Trusting a request id: some stores send none, and a proxy can serve its page from a bucket. Setting the type on PUTs: it leaves stored objects unreadable.
- **Test.** `html_response_is_an_object_only_if_the_store_lists_it`. The reproduction was rerun with its proxy, and not on SeaweedFS.
- **Cost.** One LIST for each such GET.
