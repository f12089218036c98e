# HAProxy did not resend a request with over 4 KiB of headers

**Found by** an independent tester of the clients (a model). **Cause:** a resent request must fit into one buffer of 16 KiB, so the file excluded it.
**Fix:** buffers have 32 KiB. **Cost:** twice the memory per request in progress. **Test:** `TestRequestWithLargestHeadAndBodyIsResent`.
