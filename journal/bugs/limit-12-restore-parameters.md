# A `write` key bypassed the mapping with the parameters of a restore

**Found by** the clients audit. `restore_unchecked` stored a row that a strict mapping refuses, and `restore_oversized` lifts the size limit.

**Cause.** The parameters needed no role beyond that of `_bulk`.

**Fix.** An item with either gets 403 unless the key has `admin`. Import sends them only for rows that need them, so a `write` key still loads any other export into an existing index.

**Test.** `restore_parameters_need_the_admin_role`. **Cost.** Such a restore into an existing index needs an `admin` key.
