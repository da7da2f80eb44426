# Leads of the stress tester

Each was tried on a node of 2 GiB and two cores, with commit 2b2e899c on an overloaded machine. A client read and wrote another index meanwhile.

| Lead | Result |
|---|---|
| 19 levels of `inner_hits` get their 400 after 23 s | Not reproduced: 400 after 1.8 s, and 504 at a `timeout` of 1 s. Each repetition for larger sources did get a new deadline, and now keeps the first one. That has no test |
| 1,000 nested clauses; 16 distance sorts; 1,000 decay functions | [Fixed](row-work-ignores-deadline.md) |
| `more_like_this` on 500 large rows uses a core after its 504 | Not reproduced. The node was idle 1 s later |
| A rebuild of 200 rows of 50 KB to n-grams of 1-20 | It had not ended after 150 s, and its memory was not recorded. [Its steps are limited](rebuild-into-ngrams-crash-loop.md) |
| The keyed loop with 10,000 children of one key | Still there: 136 ms per update. The other index waited at most 70 ms |
| Indexes with 1.1 MB of synonyms from a template fill the disk | 150 creations wrote 1.9 GB to the files of the development store, at about 10 MB each. The cache had 2 MB, and the node peaked at 293 MiB. Which objects those are, and whether they are collected, was not examined |
| `_update_by_query` with a parameter of 4 MB | Not reproduced. It updated 2,000 rows in 36 s, with a peak of 173 MiB |
| `a\|b+` 250 times in `simple_query_string` gets 400 | Unchanged. Operators apply from left to right, so each change of the operator is a level, as in Lucene. The limit of 32 levels is no syntax error, and the manual now names it |
| `list_completion_keys` copies keys without a charge | 50 inputs with 256 synonyms at each of 60 positions took 0.84 s. The other index waited at most 50 ms. Unchanged |
| A condition on `_index` is matched against every alias | Fixed. 1,000 clauses of 1,024 wildcards took 33 s with 1,000 aliases, and 10 clauses delayed a write by 0.5 s. A name is now looked up, and each further wildcard counts as a clause (`test_wildcards_on_the_index_name_count_as_clauses`) |
| `look_up_keys` hashes strings without a charge | Not reproduced. A loop over keys of 30 KB got its 504 on time, and the node was idle 1 s later |

Not tried: more than 500 indexes, `_reindex` with large script results, and network cuts under overload.
