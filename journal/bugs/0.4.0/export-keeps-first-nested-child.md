# An export's column of a `nested` field had only the first child

- **Found by:** the upgrade tester.
- **Symptom:** SQL over the file summed 301 instead of 4,321. A `completion` object was null.
- **Cause:** the node reports multi-valued fields from the rows' attributes, which omit children.
- **Fix:** each field of a child is a list, and a `completion` column has the `input`.
- **Rejected:** a list of structs. No node knows which fields have several values within one child, so all would be lists there too.
- **Test:** `test_exported_column_has_every_nested_child`.
- **Cost:** such columns change their type from a scalar to a list.
