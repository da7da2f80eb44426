# A highlight covered all tokens of a word of over 255 characters

**Found by** a comparison with OpenSearch 3.5, with the apps audit's generator of text queries. The analyzers split a word at 255 UTF-16 code units.
OpenSearch highlights each matching part. Freshdex highlighted the whole word, including parts that did not match.

**Cause.** `locate_tokens` gave each token the range of its word.

**Fix.** For a word of over 255 bytes, it finds each part in the lowercased word, and maps the result back by characters, because lowercasing can change their size.

**Test.** `list_token_requests` in `tests/compatibility/query_cases.py`. Its highlights differed without the fix.

**Cost.** Such a word is analyzed twice for a highlight; not measured.
