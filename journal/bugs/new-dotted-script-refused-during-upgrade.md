# During an upgrade, a valid script on a dotted key gets 409

**Closed in 0.3.0** by ee0b499b ("Evaluate rows in one place"), which ended its expected failure. The text below is from before that.

**Found by** the imports audit, with one node of `dd3df4c`, one new gateway and no concurrent request. For the row `{"stock": 1, "price.net": null}`, a bulk had a patch of `stock`,
the script `ctx._source['price.net'] = 6` and another patch. 12 of 12 scripts got 409 `concurrent_modification_exception` and wrote nothing. Without the later item, the script gets 429 and its repetition succeeds.

This is a regression: `dd3df4c` applies the script, as does a mixed cluster with `6e2492a`. A fully upgraded cluster is not affected.

**Cause,** read from the code and not traced. Since `c8cc8188`, `has_unnested_input` makes `check_script_result` compare this script's results before and after its field is mapped.
Under semantics version 2, the second dry run probably keeps both `"price.net": 6` and the nested null, so the hashes differ although apply gives the same row.

**Open.** No fix was attempted, because no time remained to test one independently. The dry run should merge the script's patch as apply does.
Setting `has_unnested_input` only from semantics version 3 would restore the wrong results that it prevents.

**Test.** `known_issue_script_on_an_unmapped_dotted_key_is_applied_during_an_upgrade` uses a mock service at cluster version 2, with version 3 as its control.
