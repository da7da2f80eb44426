# Changes of mappings and aliases wait while a split loads (open)

**Found by** the catalog tester. A new field got no answer until the children had loaded, and failed after 20 s.

**Cause.** The change also applies to the hidden successor, and `are_former_owners_fenced` waits for its owners, which are not active before the switch.

**No fix has been tried.**

**Test.** `known_issue_mapping_change_waits_while_a_split_loads`.
