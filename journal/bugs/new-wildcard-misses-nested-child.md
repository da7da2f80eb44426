# A deletion by query ignores a nested field's child behind a leading wildcard (open)

**Found by** the fields tester. A template had `offers` as `nested` with `include_in_root`. `must_not` of a `multi_match` on `*.seller` deleted a row with a matching `offers.seller`, which OpenSearch keeps. The literal name gets 400.

**Cause.** The marker of that [stored-only field](new-stored-only-fields.md) is dynamic and lists no names, so `find_covered_path` finds no path that the pattern matches.

**No fix was tried.** `check_change` could apply the prefix test of `find_unmarked_path` to such objects.

**Test.** `test_deletion_with_a_leading_wildcard_covers_a_child_of_a_nested_field`, an expected failure.
