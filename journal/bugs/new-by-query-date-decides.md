# An update by query mapped text as a date

**Found by** the updates tester. A stored `["red", "2026-01-02"]` became a `date`, which refused later text.

**Cause.** Among mixed values, all strings had one rank, and the last decided.

**Fix.** Strings whose detected types disagree are mapped as text. **Open:** the cursors tester showed that this also makes `["5", "19.5"]` text under `numeric_detection`
(`test_stored_numeric_strings_are_mapped_as_float`).

**Test.** `stored_text_beside_a_date_is_mapped_as_text`.
