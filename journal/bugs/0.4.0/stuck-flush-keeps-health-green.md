# Health stays green while no flush can be uploaded

- **Found by:** the operator's tools tester.
- **Symptom:** the store accepts the WAL and the lease, but answers every PUT of a table file with 500 or 503, or never answers it. Health was green without a reason in each sample of 50 s with two nodes, and after 170 s with one node, while `_flush` and a snapshot hung. The same holds for 500 on manifests, and for 403 on the objects of a history. That breaks MON-2, by which health is yellow after "10 s if only some objects are affected" (docs/recovery.md), and "a shard is yellow once a flush has failed for 3 s" in docs/monitoring.md. With unanswered PUTs, `freshdex_store_failed_requests_total` stays 0 too. With 403 on table files, health is yellow within 5 s. 0.3.0 is green too, with 500 on table files and with 403 on a history.
- **Cause:** the [fix for denied uploads](denied-upload-keeps-health-green.md) leaves other errors to the report of an outage. But `describe_stalled_put` reads `Observation::puts`, which `collect_observation` takes from the `control_store` alone, and flushes use the `transfer_store`. For a history, `upload_history` uses `host.transfer_store` instead of the store with the denial observer that `prepare_restore_points` is given.
- **Fix:** the earlier fixes each added one kind of error, but the store client repeats a request without a limit, so the rule is that a request does not end. Every read and PUT of a flush, merge, purge, commit or a new owner's download now goes through a client
  that tracks it for its job (`freshdex-wal/src/store/stalls.rs`). The job is stalled once the attempts of a request have failed for 10 s, or the request is 10 s later than its size explains. After 30 s, the requests that need the job get 429. The state is derived from the pending
  requests, so it ends with the stall, and not with a long merge.
- **A trap:** the coordinator kept a blocked owner whose warning started with `maintenance is blocked`, unless another node had more cache space. A stalled upload would then have replaced no owner. That rule now needs a full cache.
- **Tests:** `stalled_upload_makes_health_yellow_and_fails_the_requests_for_a_flush` covers table files, manifests and histories, with errors and without replies. Health was green in all six without the rule. `flush_request_outlasts_a_stall_of_20_s` is its counterpart.
  The finder's tests are in `tests/known_issues/test_stalled_flushes.py`.
- **Cost:** a `_flush` or `_forcemerge` gets 429 in an outage of over 30 s, which it outlasted before.
- **Not covered:** garbage collection, whose failures only `FreshdexStoreRequestsFailing` reports.
