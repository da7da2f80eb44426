# Odd markup blocked apply for minutes

**Found by** the stress tester: 60 texts of 126 KB stalled an index with `html_strip`, also after a restart.

**Cause.** From each `<`, the scan of attributes passed all later quoted values and then failed. Only the failure at an unclosed quote was remembered.

**Fix.** The scanner remembers each `=` that it has passed. A successful scan consumes its text, so a scan that meets one again fails as the first did. Tokens and work are
unchanged, so old logs replay quickly too.

**Test.** `unclosed_tags_are_stripped_in_linear_time`. In the reproduction, the cluster is green 2 s after the restart.

**Cost.** One temporary byte per byte of a text with attributes.
