# The end of a rebuild reverted settings that had changed meanwhile

**Found by** the suspects tester. A body repeated `blocks.write: false`, an operator set the block while the task ran, and the task's end lifted it.

**Cause.** The task stored its whole body and applied it again at the end. The same mistake reverted synonyms and limits, and failed the task if `number_of_replicas` had changed.

**Fix.** The start stores only the difference between the body's settings and the index's (`mapping/rebuild_body.rs`). A body that changes `blocks.write` gets 400.
A task that 0.3.0 has started still has its whole body; its end ignores the block and the settings that a rebuild never changed.

**Rejected.** Refusing every setting but `analysis`, as the manual said, would refuse `max_ngram_diff` beside the n-gram analyzer that needs it.
Dropping each unchanged key would break a body that removes a filter and defines it again with some equal parameters.

**Tests.** `freshdex-core/tests/rebuild_body.rs`; three of its four tests failed before the fix.

**Cost.** None.
