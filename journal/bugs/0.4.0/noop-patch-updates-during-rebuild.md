# An unchanging patch was an update during a rebuild

**Found by** the writes tester. A patch with a row's own number took a new `_version` and `_seq_no` until the pass had reached the row.

**Cause.** A column without the new value counted as proof of a change. That included the empty column of a pending field, and the columns of a member that was only read as a `copy_to` input.

**Fix.** From semantics version 5 on, pending fields prove nothing, and such a member yields only the values of the changed fields.

**Test.** `rebuild::effects::unchanged_number_is_a_noop_before_the_pass_reaches_its_row`, and `nested::combined_model`.

**Cost.** None.
