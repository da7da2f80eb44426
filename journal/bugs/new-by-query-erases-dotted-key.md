# A scripted `_update_by_query` erased an old dotted key

**Found by** the clients audit. On `{"size.width": 5}`, stored before `dynamic` became `true`, `ctx._source.size = null` erased the key, which `_update` keeps. One level deeper, the request got 400.

**Cause.** The script ran with the snapshot's schema, in which `size` is no object, so its effect was a patch. The batch then mapped `size.width`, and with that schema the patch replaced the key.

**Fix.** If the row has a dotted key within or below a patched member, the script runs again with the fields that its result adds, as in `_update`. If the key stays unmapped, the whole row is written, because another request can map it before apply.

**Failed attempt.** Always writing the whole row kept the old value after `ctx._source.size = ['width': 7]`, which must replace both spellings.

**Test.** `update_by_query_keeps_a_dotted_key_that_it_maps`.

**Cost.** Such a row's script runs twice. Each row of a script that reads whole sources is parsed once more. Speed was not measured.
