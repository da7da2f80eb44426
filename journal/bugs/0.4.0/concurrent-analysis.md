# Concurrent documents for n-grams exhaust a node's memory before their refusal

- **Found by:** the tester of the fixes to bulks.
- **Symptom:** 16 clients each send one document with 240 KB of text for n-grams to a node with `--memory-mib 1024 --cores 16`. Each is due a 413, but the node exceeds its memory. With 2, 4 and 8 cores and at least as many clients, it peaks at 405, 610 and 988 MiB. That breaks CORE-8.
- **Cause:** the validation and the forecast each hold the whole token stream of a text, over 100 MiB here, before anything is reserved. Only the number of a pool's threads bounds how many run at once. The commit before 31211820 fails too, already with 8 cores.
- **Fix:** an analysis that reaches 2^20 units of work drops its buffers, waits for a permit and starts again (`freshdex-analysis/src/permit.rs`). A node has one permit per GiB of memory, and at least one.
  That covers validation, forecasts, apply and `_analyze` alike. The first attempt counts as no work, so no logged result changes.
- **Rejected:** streaming, because each filter takes the whole output of the previous one.
- **Test:** `test_concurrent_documents_fit_memory` in `test_concurrent_analysis.py`, the former expected failure, on a node of 512 MiB.
- **Cost:** a text with more than about 50,000 tokens in all stages of a custom analyzer repeats those, and its thread can wait for other such texts, also in apply.
