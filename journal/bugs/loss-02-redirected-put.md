# A redirected PUT counted as stored

**Found by** the protocol audit. A proxy answered every request with `303 See Other` for one second. All 100 writes of that second got 200, and were gone after a restart, with green health.

**Cause.** Both HTTP clients followed redirects. After a 303, reqwest repeats a PUT as a GET, and `object_store` takes any 2xx response with an ETag for a stored object.
Reading its code showed the same mistake without a redirect: it ignores the body of a PUT's response, and parses any XML or HTML document as an empty listing. Recovery takes an empty listing for an empty log.

**Fix.** `object_store` has no option for the redirect policy, so `store_client/http_client.rs` builds the clients, with each option that an `AWS_*` variable sets. `store_client/validation.rs` checks every 2xx response:

| Request | Required |
|---|---|
| PUT | Status 200, 201 or 204, and no body |
| GET | Status 200, and a type other than `text/html` |
| LIST | Status 200, the root `ListBucketResult`, and a continuation token if it is truncated |
| Each | `x-amz-request-id`, once the endpoint has sent one for that kind of request. `freshdex store` now sends it |

Anything else is a failed request, which is retried.

**Rejected, not built.** Following only 307 and 308: their target can be a maintenance page too. Comparing the ETag with the MD5: it differs with KMS encryption.
Always requiring the request id: the `freshdex store` of earlier releases sends none. Reading each object back: it adds a round trip to every write.

**What remains.** A server that imitates S3 exactly and stores nothing cannot be told from a store that loses objects.

**Tests.** `redirect_is_a_failure_and_is_not_followed`, `success_status_without_an_s3_answer_is_a_failure` and `answer_without_the_request_id_of_earlier_ones_is_a_failure` failed before the fix.

**Cost.** A listing is parsed twice, which was not timed. An endpoint that works only through redirects must be replaced by their target.
