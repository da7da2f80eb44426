# A patch turned `"\ud83d"` in another member of its object into U+FFFD

**Closed in 0.3.0** by 17d0a9d3 ("Keep a moved row out of the inputs that a text field has gained"), which ended its expected failure. The text below is from before that.

**Found by** an audit, as a lead. A client that cuts a string within an emoji stores half of a surrogate pair. `_source` returned it until
another member of the same object was patched.

**Cause.** A merge parses the object into Rust strings, which cannot hold it, and writes them again.

**Fix.** From semantics version 3 on, a string or an array with such an escape keeps its JSON text in merges, deltas and folds,
and a patch to another half is no longer a `noop`.

It still became U+FFFD in a nested key, in a document with dotted keys, in a script's `params` and concatenations, and in the `_source` of a search with highlights or `docvalue_fields`.
A merged key now keeps its JSON text, and the other rewrites mask such halves (`json/surrogates.rs`). A top-level key and a script's text are stored as UTF-8, and get 400.

**Rejected.** Comparing keys by their code units: a merge could then write two keys that every parser of a source takes for duplicates.

**Open.** At cluster version 2, a patch and the fold of its delta replace the halves in the patched object. No fix is possible, because replicas of `dd3df4c` apply the same
operations and must get the same bytes (`known_issue_fold_of_version_2_alters_half_of_a_surrogate_pair`).
No gateway can prevent it either. The half is in the stored row, which is first seen when the logged patch is applied, and a node of `dd3df4c` logs each patch that it receives; that release alone shows the bug.
A new node could only send its own patches of objects as a read and a conditional replacement. Concurrent patches of one row would then conflict, which a bulk cannot repeat, in each upgrade and for rows without any half.

**Tests.** `half_of_a_surrogate_pair_is_kept_or_refused`, which failed before the fix, and `semantics::patch_keeps_half_of_a_surrogate_pair_in_the_other_members_of_an_object`.

**Cost.** A merge first searches both objects for `\u`. OpenSearch 3.5 accepts the two refused inputs.
