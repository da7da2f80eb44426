# `1e999` in a template's `_meta` made `GET /_template` a 500

**Found by** a reading of the code.

**Cause.** The listing parsed stored templates with `serde_json`, which refuses numbers beyond `f64`, and the request parser accepts them.

**Fix.** It uses the request parser, and shows such a number as a string.

**Test.** `template_with_a_number_beyond_f64_can_be_listed`.

**Cost.** None.
