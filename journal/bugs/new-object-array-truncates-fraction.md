# A new field in an array of objects truncated its document's fractions

**Found by** the core audit. `{"offers": [{"price": 10}, {"price": 9.99}]}` mapped a `long`, and indexed 9.

**Cause.** The values of one array had to agree, but each object of an array was visited alone.

**Fix.** A fraction in a field that the same document has just mapped as an integer fails the item, as on OpenSearch 3.5. Other disagreements, such as a
number after a string, alter no value and stay accepted.

**Test.** `new_integer_field_does_not_truncate_a_fraction_of_its_own_document` failed before the fix. The differential test has the case.

**Cost.** None.
