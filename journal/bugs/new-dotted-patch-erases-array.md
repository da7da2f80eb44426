# A patch with a dotted key erased an array of objects

**Found by** the core audit. `{"offers.currency": "EUR"}` replaced a row's array of offers by `{"currency": "EUR"}`, with status 200.

**Cause.** The gateway nests a dotted key, and apply could not tell that object from one that the client wrote, which does replace an array.

**Fix.** From semantics version 3 on, a patch logs the paths of the objects that only its dotted keys name. Where one meets an array,
it is merged into each object of the array (`write/array_patch.rs`). A patch that was encoded before its object was mapped is merged as it was sent.

**Rejected.** OpenSearch keeps the key beside the array. Here the field's old values would then still match, and the gateway refuses a
document with both spellings, so a client could not write the row back.

**Tests.** `dotted_keys::dotted_key_sets_its_field_in_each_object_of_an_array` and the two tests after it.

**Cost.** A dotted patch logs those paths. One that meets an array rewrites the row.
