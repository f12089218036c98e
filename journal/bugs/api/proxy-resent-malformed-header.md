# A malformed header got 503 through HAProxy

**Found by** an independent tester (a model), as a lead.

**Symptom.** A point read or keyed write with a control character in a header or its path, or with an invalid `Host`, got 503. A node answers 400.

**Cause.** HAProxy passed it on over HTTP/2, where a node must reset a malformed request. The proxy took that for a failure, and resent it.

**Fix.** Such a request is sent once, over HTTP/1.1, and gets the node's 400.

**Test.** `TestHAProxyPassesRefusalsOfNodes`.

**Cost.** Two regular expressions per request and hop. Not measured.
