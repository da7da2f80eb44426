# Tokenizer

## Problem
`match` on ★ or ♡ found nothing, where OpenSearch finds the row. Version 1 of the analyzers took UAX #29 boundaries from
`unicode-segmentation` and kept the segments that ICU's properties call words. Unicode 17 removed `Extended_Pictographic` from
the symbols that are not emoji, and Lucene 10 has the properties of Unicode 12.1.

## Method
Each of the 1,112,064 code points `X` in the text `X aXb 1X2 アX X️ 😀X กX XX`, and 600,000 random strings over 42 characters of
all classes, 2% of them with runs around the limit of 255 code units. The reference was `StandardAnalyzer` of Lucene 10.3.2,
and for the final table also `_analyze` of OpenSearch 3.5.

| Option | Code points that differ | Strings that differ |
|---|---|---|
| Version 1 | 21,378 | 69,641 |
| Version 1 with more pictographs. Not built: the strings show that the rules for joiners and selectors differ too | | |
| A longest-match grammar over character classes, with today's properties restricted to `Age=12.1` | 296 | |
| The same with those 296 as exceptions (chosen) | 0 | 0 |

The grammar is a regular expression over one letter per class, which `regex-automata` compiles to a DFA on first use. On German,
Russian and Japanese text it took 380-420 ns per token against 520-580 in a debug build. The ASCII path is unchanged.

The cost of parity is that letters added after Unicode 12.1, such as CJK extension G, are no tokens, as in OpenSearch.

## Versions
Tokens are stored, and a replay tokenizes again, so the version is part of each field's analyzer in the index definition. The
names that `9180795` stored mean version 1. A test holds a hash of both versions' tokens for all assigned planes, because the
fault came from a library's Unicode version.
