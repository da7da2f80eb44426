# A dotted field before its disabled parent kept a mapping from growing

**Found by** the admin tester, also on `dd3df4c`. With `offers.price` listed before a disabled or `nested` `offers`, every new field got a 400 about `enabled`.

**Cause.** Each change first nests the stored mapping's dotted names. That used the rule for updates, which refuses to disable the object that the dotted name had implied.

**Fix.** Parts of one mapping conflict only if both set `enabled`.

**Test.** `mapping_with_a_dotted_field_before_its_disabled_parent_can_grow`.

**Cost.** The dotted field stays indexed. After the first change the mapping shows it within the disabled object, so a restored copy only stores it, as with the other order.
