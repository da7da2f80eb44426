# Changes of aliases or fields starved a change of settings

**Found by** the election audit. Beside 20 new aliases a second, `PUT _settings` got 429 after 15 s, as on dd3df4c.

**Cause.** The change was a compare-and-swap of the whole definition, and each attempt took a commit.

**Fix.** The coordinator applies it to the current mapping and aliases, if no setting has changed since the version that the gateway read.
Comparing the settings themselves was rejected: a delayed copy of a request could then undo a later change that had restored the old value.

**Test.** `settings_change_finishes_beside_alias_changes` failed before. **Cost.** None.

The first version kept one version for all indexes, so requests to another index still starved a change. `settings_requests_of_another_index_delay_no_change` covers that.
