# HAProxy lost the refusal of a large upload

**Found by** an independent tester of the clients (a model). With curl, 113 of 120 uploads with a wrong token or of 9 MB got no response.

**Cause.** The loss was between the two hops, or after a node's HTTP/2 reset: one hop passed every refusal to HTTP/1.1 clients. It was not traced further.

**Fix.** Uploads use TCP between the hops, and HTTP/1.1 to the node. All 120 then got their status.

**Test.** `TestEarlyRefusalOfUploadReachesClient`.

**Cost.** One HTTP/1.1 connection to a node per upload in progress.
