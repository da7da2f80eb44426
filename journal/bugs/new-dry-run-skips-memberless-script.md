# After a script that names no member, an upsert of the same bulk got 409 or mapped its unused `doc`

**Found by** the patches audit, as an unreleased regression: after `ctx.op = 'delete'`, 9.99 was indexed as 9. A `noop` patch before a script that reads `ctx._version` had the same effect.

**Cause.** No source was read if no script named a member, and the dry run skips a script without a source. It sees a `noop` only with the patched members, which it read only for a condition of the item with the new field.

**Fix.** Any script causes a read of sources, which are empty objects if it names no member. A condition or a use of `_version` in any later item causes a read of whole sources.

**Test.** Four cases of `only_a_written_value_maps_a_field`.

**Cost.** Larger reads for such bulks while they add fields. Not measured.
