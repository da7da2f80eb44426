# `more_like_this` with a text and several `fields` matches other rows

- **Found by:** the clients tester, by a comparison with OpenSearch 3.5.
- **Symptom:** `like: "leather boot"` with the `fields` `title` and `summary` gets 200 with other rows and another best hit: 6 rows instead of 4 in the test's index. With `minimum_should_match: 100%` it finds nothing, although one title is exactly that text, and OpenSearch finds it. That breaks QUERY-1, and no page lists the difference. With one field, or with an `_id` or a `doc`, both systems agree. The differential test draws only one field. 0.3.0 has the bug.
- **Cause:** `parse_examples` in `search/more_like_this.rs` analyzes a text for each field, and `select_terms` keeps each pair of a field and a word. So a word takes several of the `max_query_terms`, and counts several times in the minimum. OpenSearch makes one clause of a word, in the field in which the most rows have it, and in the earlier field at a tie: `_validate/query?rewrite=true` shows `title:boot summary:leather summary:warm` for `leather boot warm` in `summary` and `title`.
- **Fix:** texts are analyzed as for the first field, and each word is searched in its commonest field. `unlike` excludes the words of the first field. The terms of documents are selected and boosted per field, as in OpenSearch, up to 1,024 in all. With a pattern in `fields`, which OpenSearch does not expand, a text is still searched in each field. The choice is a member of the clause that is not serialized, because the gateway that parses the clause resolves it.
- **Cost:** a liked document can have `max_query_terms` terms in each field, instead of in all of them.
- **Test:** `test_liked_texts.py`.
