# A dotted assignment got 400 beside a large list of `params`, or below `[]`

**Found by** the scripts audit. The first, with 180,000 pairs, was a regression of `new-dotted-key-alters-shared-object.md`.

**Cause.** Each collection of `params` in the result was copied, which counts as work. An empty array was treated as an array of objects.

**Fix.** A list of unchanged `params` is not copied, because no dotted key can change it. An empty array is replaced, like `null`.

**Tests.** `test_dotted_key_does_not_copy_unrelated_params`, `test_dotted_key_is_set_below_an_empty_array`.

**Cost.** Part of semantics version 3. Maps of `params` outside lists are still copied.
