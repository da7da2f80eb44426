# A bulk of large n-gram documents exhausted a node with many shards

**Found by** the tester of the limits and answers fixes: 100 documents of 100 KB into 32 shards killed a node of 2 GiB, and again at each replay. It was a regression of the output limit, which had replaced the gateway's limit on a request's work.

**Cause.** A shard tests its limit and its reserve before an operation, so it exceeds each by one operation, here 100 MB against a limit of 16 MiB. Nothing bounded the sum over a node's shards, nor that of the limit's minimum.

**Fix.** The bulk's postings are [forecast and reserved](overloaded-shard-tears-bulk.md) as a sum per node. That includes what scripts and patches take from stored rows, and a single document.

**Failed attempts.** The first version logged only the operations that fit, which left the bulk partial. With a budget of 40% of the free memory, it also exceeded a node of 512 MiB.
The analysis of one document of 240 KB took 390 MiB even when it was refused, because each doubling of its tokens left a buffer behind. A long stream now gets its final capacity at once.
The validation and the forecast then still left one buffer each, so the allocator returns a freed block of 64 MiB to the kernel at once.

**Tests.** `test_bulk_of_ngrams_fits_memory_with_many_shards`, `test_scripts_into_ngrams_fit_memory_with_many_shards` and `test_ngrams_of_one_document_fit_memory`.

**Cost.** A bulk or a document whose postings exceed a quarter of a node's memory gets 413.
