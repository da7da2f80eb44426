# A template with `date_nanos` or an `ip` multi-field is refused (open)

**Found by** the scrolls tester, with a reduced copy of Data Prepper's template for traces. `dd3df4c` refuses both too.

**Cause.** `date_nanos` is neither supported nor [stored-only](new-stored-only-fields.md). A stored-only multi-field becomes an object, which `fields` cannot hold.

**No fix was tried.** Each node parses the text of a stored template, so accepting more types needs a check in `IndexTemplate::check_cluster_version`.
A stored-only timestamp would also make every search by time a 400.

**Tests.** `test_template_with_nanosecond_dates_is_accepted` and `test_template_with_an_ip_multi_field_is_accepted`.
