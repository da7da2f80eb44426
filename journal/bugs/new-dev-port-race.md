# `freshdex dev` sometimes failed with "Address already in use"

**Found by** CI, once, when several clusters started at the same time.

**Cause.** `dev` chose free ports and closed them before its children listened, so the kernel could give one to another socket.

**Fix.** `dev` keeps each port bound, without listening, for as long as it runs. With `SO_REUSEADDR` the child can listen beside that socket, and the kernel
assigns the port to nobody else. Retrying the start would only have made the failure rarer.

**Test.** `chosen_port_stays_reserved_for_a_listener`. **Cost.** None.
