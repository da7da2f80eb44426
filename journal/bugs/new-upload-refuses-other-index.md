# A slow large bulk gave the bulks of another index 429

**Found by** the writes audit, as a regression of the ordered uploads. **Cause.** All indexes shared one queue per owner.

**Fix.** Each index has its own. **Test.** `test_large_bulk_causes_no_refusal_for_another_index` failed before. **Cost.** The uploads of several indexes share a link again.
