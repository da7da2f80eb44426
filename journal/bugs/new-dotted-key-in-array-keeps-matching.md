# An old dotted key within an array outlived a patch

**Found by** the apply audit. After a patch of `offers.price.currency`, the old value under an element's key `price.currency` still matched.

**Cause.** Old dotted keys were handled only outside of arrays.

**Fix.** Each patched element has its dotted keys nested, and loses those that the patch replaces. A dotted patch also nests the row's keys first, so that an array under one is patched.

**Test.** `dotted_key_patches_an_array_whose_dotted_keys_precede_the_mapping`.

**Cost.** Part of semantics version 3.
