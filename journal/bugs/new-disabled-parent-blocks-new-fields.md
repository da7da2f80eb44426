# A dotted field before its disabled parent kept a mapping from growing

**Found by** the admin audit, also on `dd3df4c`. With `offers.price` listed before a disabled or `nested` `offers`, every new field got a 400 about `enabled`.

**Cause.** Each change first nests the stored mapping's dotted names. That used the rule for updates, which refuses to disable the object that the dotted name had implied.

**Fix.** Parts of one mapping conflict only if both set `enabled`.

**Test.** `mapping_with_a_dotted_field_before_its_disabled_parent_can_grow`.

**Regression.** The fields audit found that the grown mapping had the field within the disabled object, so a restore did not index it, and an export failed if it was a `copy_to` target.
A change now writes it before its parent again, under its dotted name. The same test covers that.

**Cost.** None. Such a mapping still cannot grow while a node of `dd3df4c` coordinates.
