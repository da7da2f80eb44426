# `"42 "` was mapped as a date, and a date template with a `format` refused dates

**Found by** the catalog audit.

**Causes.** Date formats trim their input and the test for a number did not, so `epoch_millis` took `"42 "`. The detected format's `print_format` was
inserted beside a template's own `format`, which the mapping parser refuses.

**Fix.** Text with surrounding white space is no date, as on OpenSearch 3.5. A template's `format` is left alone. OpenSearch keeps the detected
`print_format` there; Freshdex prints with the template's format.

**Tests.** `text_with_surrounding_white_space_is_no_date` and `date_template_keeps_its_own_format` failed before the fix. The differential test has both.

**Cost.** None.
