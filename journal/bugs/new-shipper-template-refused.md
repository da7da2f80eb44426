# A template with `date_nanos` or an `ip` multi-field is refused (unsupported)

**Found by** the scrolls audit, with a reduced copy of Data Prepper's template for traces. `dd3df4c` refuses both too.

**Cause.** `date_nanos` is neither supported nor [stored-only](new-stored-only-fields.md). A stored-only multi-field becomes an object, which `fields` cannot hold.

**Decision.** OpenSearch 3.5 accepts both templates. No release has accepted them, and the manual of `dd3df4c` lists neither type as supported, so both remain a 400
and are now in its table of unsupported features. Its page on connectors did not except Data Prepper's traces, and now does.
A stored-only timestamp would make every search by time a 400, and each node parses the text of a stored template, so accepting them would also need a cluster version.

**Fix.** The error for the multi-field named `[type: object]`, which the template does not have. It now names `[type: ip]`.

**Test.** `refusal_of_a_template_names_its_unsupported_type`.
