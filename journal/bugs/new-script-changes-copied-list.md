# A script's change of a list below an array was discarded

**Found by** the updates audit. `ctx._source['offers.tags'].add('sale')` got 200 and changed nothing.

**Cause.** The fix of `remove` within arrays made such a key read a copy of the objects' values.

**Fix.** A script that changes the copy fails, and the copy is flattened. There is no single object that an added element would belong to. Not addressed: `remove` of such a key does nothing after the script has assigned the array.

The first version charged the copy after building it. The cursors audit shared one long list among 3,000 objects and exhausted the memory, so each list is now charged first
(`test_dotted_key_of_a_shared_list_obeys_the_work_limit`).

**Test.** `script_cannot_change_the_collected_values_of_an_array`.
