# A removed dotted key reads the row's other spelling

**Closed in 0.3.0** by 153a0402 ("Treat a dotted key in a script as a path"), which ended its expected failure. The text below is from before that.

**Found by** a developer, with the fuzzer of the audit of spellings. The row `{"size": {"width": 7}, "size.width": 1}` precedes the mapping of `size.width`.
After `ctx._source.remove('size.width')`, that key reads 7 instead of `null`, also in a copy that `putAll` has made. In dd3df4c the key was absent.

**Cause.** `track_change` does not record the removal of a stored literal key, so `find_dotted_key` falls back to the nested form, as it does in any later update.

**Open.** No fix was attempted, for lack of time to test one. It would record such removals, and copy and cancel them in `putAll`.

**Test.** The expected failure `test_removed_stored_key_is_absent_beside_its_nested_form` in `test_script_dotted_key_edge_cases.py`.
