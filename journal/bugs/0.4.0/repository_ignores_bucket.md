# A backup went into the cluster's own bucket

**Found by** the contracts tester. With `AWS_VIRTUAL_HOSTED_STYLE_REQUEST` and an endpoint, a snapshot for another bucket reported `SUCCESS`, with all its objects in the bucket of `--store`.

**Cause.** In that mode the endpoint's URL selects the bucket, and `object_store` ignores the name that `with_location` replaced.

**Fix.** Opening such a repository gets a 400 that names the remedy. The node still starts, and a repository in the store's own bucket works, which also reaches the misplaced snapshots.
Replacing the bucket's name in the host was rejected: with a custom domain, that sends the data to a guessed host.

**Test.** `virtual_hosted_endpoint_reaches_no_other_bucket`, which also checks where the client sends the request.

**Cost.** A repository in another bucket needs path-style requests, or no endpoint.
