# A bulk waited for its owner only as long as a search

- **Found by:** CI, in `patch_does_not_copy_a_bit_that_flips_in_the_cache`, after [the redesign of the admission](unique-terms.md) had given that test's bulk a forecast.
- **Symptom:** with `--query-timeout=2s`, the bulk got 503 while its shard was reopened for 2.4 s. A write without a forecast waits for 10 s.
- **Cause:** the forecast and the reservation used the retries of reads.
- **Fix:** both retry for the write timeout.
- **Test:** `bulk_whose_forecast_meets_a_flipped_bit_waits_for_the_reopened_shard`. The earlier test now sends bulks of 8 patches, so that it still meets the bit during apply.
- **Later:** a review found the same mistake in the transfer of a large write (`gateway/staging.rs`) and in the renewal of a delete's lease (`gateway/delete_lease.rs`). With a short query timeout, they failed while an owner was briefly unreachable, or after a pause.
  Both now wait for the write timeout: `transfer_to_an_unreachable_owner_outlasts_the_query_timeout` and `lease_outlasts_the_query_timeout`.
