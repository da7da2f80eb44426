# A node kept a token that the store rejected

- **Found by:** the contracts tester. A mock of Azure revoked its tokens. The node requested no new one, and all writes failed.
- **Cause:** `object_store` caches a token until its own timer says that it expires. That timer stops while the machine is suspended, and nothing clears the cache.
- **Fix:** a 401, a 403, or S3's 400 for an expired token makes the node build a new provider with an empty cache, for all three stores. Requests keep the old token until the new one has arrived.
- **Cost:** a missing permission causes one request for a token every 5 s while requests are denied.
- **Tests:** `test_node_renews_a_token_that_the_store_rejects`, and `rejections_renew_the_credentials_at_a_limited_rate`. The token services of AWS and Google have no mock.
