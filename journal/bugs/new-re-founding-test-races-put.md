# The test of a re-founded prefix could start on a prefix that was not empty

**Found by** CI on MinIO, once, on an overloaded machine. The second node exited with "object cluster/endpoint of an existing cluster is missing".

**Cause.** The test stops the first node and deletes objects until one listing is empty. That error needs a lease record or index data, so a PUT of the stopped node
must have taken effect after that listing. This is inferred; the object was not seen. The node was right to refuse such a prefix.

**Fix.** `node_that_resumes_in_a_re_founded_prefix_stops_and_deletes_nothing` requires an empty listing 5 s after its last deletion. Its assertions are unchanged.

**Cost.** The test takes 10 s longer.
