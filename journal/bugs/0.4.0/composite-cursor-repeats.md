# Paging a `composite` with a date `format` never ended

**Found by** the reports tester.

**Symptom.** With an epoch format and a time zone, or with `yyyy-MM-dd` and an `offset`, each page repeated the last bucket.

**Cause.** `after` parsed the formatted key to a time before its bucket. Any format that is coarser than the buckets, or a repeated local hour, did the same.

**Fix.** `after` means the bucket that is shown as that text. If the text would stand for another bucket, `after_key` has milliseconds instead. The keys of the buckets keep their format.

**Test.** `pages_of_a_composite_with_formatted_dates_have_each_bucket_once` in `cluster_processes/index_sets.rs`.

**Cost.** `after_key` can be a number where OpenSearch has an ambiguous string.
