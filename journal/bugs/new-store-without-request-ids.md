# Nodes refused a store that had stopped sending request ids

**Found by** the store audit. After `freshdex store` was rolled back to dd3df4c, health stayed red until the nodes restarted.

**Cause.** Once an endpoint had sent `x-amz-request-id`, it was required forever.

**Fix.** A response without it still fails, and starts a probe. If the endpoint stores random content and returns it, both without the header, the requirement ends.

**Tests.** `store_that_stops_sending_request_ids_is_accepted_after_a_probe` failed before the fix. `proxy_without_request_ids_that_stores_nothing_fails_the_probe` checks the opposite case.

**Cost and remainder.** At most one probe per second and endpoint while the header is absent.
