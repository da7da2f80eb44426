# Enabling a template's nested field counted its properties twice

**Found by** the scrolls audit: a document with the 600 properties of such a field exceeded the limit of 1,000 fields. It is a regression of the
[marker of stored-only fields](new-stored-only-fields.md).

**Cause.** If `PUT /{index}` set `enabled: true`, the marker and its names became real objects.

**Fix.** An override that enables the object removes the marker. It has no cost.

**Test.** `enabling_a_nested_field_removes_its_marker`.
