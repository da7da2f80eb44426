# `--help` printed a key in `FRESHDEX_URL`

**Found by** the operator audit, in `status` and `bench`. `check` had the same mistake.

**Cause.** clap shows the value of an option's variable unless told not to.

**Fix.** Every command hides it. `status` also accepts the list of URLs that the other commands take from that variable.

**Test.** `help_shows_no_key_from_the_url_variable`. **Cost.** None.
