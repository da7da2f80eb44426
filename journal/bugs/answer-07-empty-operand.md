# An empty operand matched `false`, and an empty field name matched nothing

The queries audit found that an empty `multi_match` returned every row with a false boolean. The clients audit then showed that
`_delete_by_query` deleted rows for `term: {on_sale: ""}`, and all rows for `must_not` of a query on the field `""`. OpenSearch answers 400.

**Cause.** Operands went through the coercion of documents, in which the empty string is false. An empty name counted as a field that is not
mapped yet.

**Fix.** A blank boolean operand is a 400, and a lenient query matches a boolean only with exactly `true` or `false`: the word `False` had
matched too. An empty name is a 400 in each query in which OpenSearch refuses it.

**Test.** `list_empty_operand_queries`, `list_multi_match_queries` and two deletions: each in `tests/compatibility/query_cases.py` compares
with OpenSearch 3.5, and differed before the fix.

**Cost.** None.
