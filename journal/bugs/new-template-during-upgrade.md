# A template that was created during an upgrade made the older nodes refuse writes

Observed by the upgrade audit: with `replication.type` in a template, nodes of the previous release answered 400 to writes that create its indexes.

**Cause.** A template is stored as text, and each node parses it when it creates an index. An index's definition is stored in parsed form, and is not affected.

**Fix.** Below cluster version 3, a template is refused if the previous release would refuse it too. A comparison of both releases' parsers showed two
such inputs: `replication.type`, and a `gc_deletes` or `refresh_interval` whose number exceeds 2^32-1.

**Test.** `template_that_an_earlier_release_cannot_apply_is_refused_during_an_upgrade`.

**Cost.** Such a template has to wait for the end of the upgrade.
