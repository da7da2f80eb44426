# A forwarded 429 or 503 had no `Retry-After`

Found by the history audit, with searches of a point in time through another node than the one that had opened it.

**Cause.** A forwarded reply has only a status and a body, and only the conversion of a local error added the header.

**Fix.** Both paths derive the header from the status, in one function. The protocol is unchanged, and there is no cost.

**Test.** `forwarded_refusal_has_retry_after`.
