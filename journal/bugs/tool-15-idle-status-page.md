# The status page called idle nodes unable to reach the store

**Found by** an audit in a browser: after 7 s, a healthy, idle cluster showed "Healthy nodes 1 of 3".

**Cause.** The page took the time since the store's last answer as a failure, but an idle node no longer asks the store anything.

**Fix.** The new gauge `store_wait_seconds` runs only while a request is pending. Relying on the coordinator's diagnosis alone was rejected: it marks nobody when the whole store stalls.

**Test.** "page of an idle cluster shows every node as healthy". **Cost.** Three short lock acquisitions per store request.
