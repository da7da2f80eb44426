# An all-null Parquet column changed a field's proposed type

**Found by** the operator audit. `price` was an integer in one file and an all-null string column in another, and became a `keyword`.

**Cause.** The proposal took each column's declared type, which writers choose arbitrarily for a column without values.

**Fix.** It reads a column until it has seen a value, and uses the types of empty columns only for a field without any.

**Test.** `column_without_values_decides_only_a_field_without_values`. **Cost.** The proposal reads at least one batch of each column chunk.
