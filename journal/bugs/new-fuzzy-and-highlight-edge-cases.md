# Four edge cases of fuzzy matches and highlights

**Found by** the clients audit, and confirmed against OpenSearch 3.5.

| Symptom | Cause | Fix |
|---|---|---|
| `fuzziness` and a phrase prefix on `_id` were ignored | Each match on `_id` became a term query | 400, or no match with `lenient` |
| A fuzzy match of `""` on a keyword found short keywords | They are within the edit distance, but OpenSearch matches exactly | A term query |
| A word that starts with a Thai combining mark after a separator had a wrong highlight or none | UAX #29 attaches the mark to the separator, unlike the analyzer | `locate_tokens` starts the word at the mark |
| An empty keyword had no highlight | Its match starts at the end of its fragment | It has one unless it is the last value, as in OpenSearch |

**Tests.** One each in `tests/known_issues/test_unusual_inputs.py`.

**Cost.** None.
