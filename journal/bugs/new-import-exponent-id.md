# An id in exponent notation added a row instead of replacing one

**Found by** the operator audit. `1.2345678E7`, as Java prints that number, became an id beside `12345678`.

**Cause.** Import removed only a fraction of zeros.

**Fix.** Any JSON number with an integer value gives its plain digits. The conversion works on the text, because a `double` would merge long ids.

**Test.** `integer_id_is_the_same_in_every_notation`. **Cost.** A row that an earlier import stored under such an id stays until it is deleted.
