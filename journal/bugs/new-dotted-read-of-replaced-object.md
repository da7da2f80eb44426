# A dotted key read an object that the script had replaced

**Found by** the scripts audit. After `ctx._source.size = ['height': 2]`, `putIfAbsent('size.width', 0)` saw the old width and stored none.

**Cause.** A dotted key reads the stored object, so that `ctx._source.user = [:]; ctx._source.user.email = ctx._source.remove('user.email')` moves the value.

**Fix.** `putIfAbsent` reads the new object. Another read of a value that only the replaced object has fails the run, unless the script changes the key or stores that value in the nested form.

**Rejected.** Always reading the new object would lose the value in the migration above.

**Tests.** `dotted_key_reads_a_replaced_object_only_to_move_its_value`, `test_dotted_key_reads_no_value_of_a_replaced_object`.

**Cost.** Part of semantics version 3. OpenSearch accepts the scripts that now get 400. Its result depends on the spelling that the row was sent with, which Freshdex does not record.
