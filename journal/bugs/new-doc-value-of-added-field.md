# `docvalue_fields` returns the value of a field that its row has not entered (open)

**Found by** the applications tester. A row that precedes an added field matches no query on it, but `docvalue_fields` returns its stored value. OpenSearch returns none.

**Cause.** The gateway derives these values from `_source`, with the current mapping.

**No fix has been tried.** The gateway cannot tell: a hit has only its `_seq_no`, and a shard records the sequence number of its last change of the schema (`unmapped_through`), not one per field.
Omitting the values of all rows below that would hide those of the earlier fields. A fix must read the values from the shard's columns, which needs a new form of hit in the peer protocol.

**Test.** `test_older_row_has_no_doc_value_of_an_added_field`.
