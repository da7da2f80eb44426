# `_msearch` dropped the search `{}` after a blank header

Found by a clients audit. Later responses had the wrong positions.

**Cause.** A blank line was skipped if the next one could be a header, which `{}` can.

**Fix.** If the lines alternate as OpenSearch requires, their positions decide. Only other bodies have blank lines skipped.

**Test.** `multi_search_keeps_an_empty_search_after_a_blank_header`.
