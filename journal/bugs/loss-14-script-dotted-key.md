# A script could write a dotted key, but not read or remove it

**Found by** the clients audit. Three increments of `ctx._source['stats.views']` from 5 gave 1, and `remove('user.email')` removed nothing.

**Cause.** A row stores a dotted key of a mapped object nested, and the interpreter looked up only the literal key.

**Fix.** From semantics version 3, a key that the row would store nested starts with the nested value, at any depth (`dotted_keys.rs`). Its change is
applied to the nested form after the run. Keys of unmapped objects stay literal. Setting a key below an array fails, where it replaced the array before.

**Rejected design.** Treating the two spellings as aliases would lose data in a common migration:
`ctx._source.user.email = ctx._source['user.email']; ctx._source.remove('user.email')` would remove the value that it has just moved.

**Test.** `dotted_key_addresses_the_nested_value_of_a_mapped_object` failed before the fix. The differential test has no case, because the stored spelling
differs from OpenSearch's.

**Cost.** Assigning a whole mapped object now reads its old value. A row that was sent nested answers to the dotted key too, unlike in OpenSearch,
because the row does not record its spelling.
