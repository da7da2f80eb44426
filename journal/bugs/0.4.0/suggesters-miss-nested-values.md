# Suggesters and `more_like_this` miss the values of nested children

- **Found by:** the clients tester, by a comparison with OpenSearch 3.5.
- **Symptom:** each of these gets 200 for a field within a `nested` one. That breaks QUERY-1, QUERY-9 and NEST-1, and no page lists the difference. Cases 2 and 3 agree with OpenSearch for a field outside of `nested`. 0.3.0 has all of them.
  1. A `completion` field offers one variant of each product, with the product's `_source`. OpenSearch offers every matching variant, with `_nested` and the child's `_source`.
  2. With a context whose `path` is a keyword of the child, it offers nothing. With `include_in_parent`, it offers "shirt blue" for the context `red`, because another child is red. OpenSearch offers only "shirt red".
  3. The `term` and `phrase` suggesters offer nothing for a child's keyword, and `more_like_this` on it matches no row within a `nested` query. A child's `text` works.
- **Cause:**
  1. `select_completions` in `completion/mod.rs` keeps one suggestion per row, and an entry does not know its child.
  2. `find_completions` tests the context with a filter on the row, which does not see the values of children, or with `include_in_parent` sees those of all children.
  3. `TermReader` in `term_lookup.rs` counts a keyword with a `Terms` query on the row, and lists similar ones with `Attribute::open` instead of `open_nested`. Each term thus has the frequency 0.

  A 400 at the search would meet LIMIT-2 for all three.
- **Fix:** a term lookup counts the rows that have a keyword in any child, as it does for a text, and lists the keywords of children. The `completion` suggester gets 400 for a field within a `nested` one: an answer per child needs the child in each stored entry and in the message of a suggestion.
- **Cost:** 0.3.0 answered that suggester, with one child per row. A `freq` counts rows, and children in OpenSearch.
- **Test:** `test_nested_suggestions.py`.
