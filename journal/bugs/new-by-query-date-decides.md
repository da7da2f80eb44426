# An update by query mapped text as a date

**Found by** the updates audit. A stored `["red", "2026-01-02"]` became a `date`, which refused later text.

**Cause.** Among mixed values, all strings had one rank, and the last decided.

**Fix.** Strings whose detected types disagree are mapped as text. The cursors audit showed that this also made `["5", "19.5"]` under `numeric_detection`, and dates in two formats, text.
The rank now follows the detected type, and dates get the formats of all values.

**Tests.** `stored_text_beside_a_date_is_mapped_as_text`, and `stored_numbers_and_dates_of_several_forms_get_a_type_that_takes_them_all`, which failed before the second fix.
