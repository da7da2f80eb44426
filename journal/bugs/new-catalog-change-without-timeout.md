# A write with a new field waited for a whole store outage

**Found by** the history audit, also on `dd3df4c`. Such writes had no response for 70 s in an outage of that length, and for up to 108 s on a red index. Changes of mappings and the creation and deletion of indexes had none either.

**Cause.** The coordinator replies once the change is visible, which needs the store, and the gateway checked the time only between attempts. Writes also waited in turn for the queue of new fields, and started again after another's request had failed.

**Fix.** A change of the catalog gets 504 after 25 s, and a write's new fields get 503 after 20 s. A write that finds the previous request failed sends its own fields within the same timeout.
The 10 s of other writes were not chosen, because a write can wait for a preceding request and for a delay of merges of up to 4 s, without any fault.

**Test.** `catalog_changes_and_new_fields_end_during_a_store_outage` failed in all seeds before the fix.

**Cost.** A change that would have succeeded after over 20 or 25 s fails instead, and may still take effect. The fields of a write are copied once more.
