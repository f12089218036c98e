# A decline was stored for a client whose close was already in the socket

- **Found by** an independent tester (a model), in 4 of 17 runs of `probe_answer_outlives_client.py`. It needs two stalls.
- **Cause:** a delayed write starts when its client answers a `PING`. That answer can itself wait in the socket of a paused node, ahead of a close or a reset. The leader's query then arrived before the node had read that far.
- **Fix:** if input is unread when such a write starts, the connection counts as hiding its close until that input is read. A decline then needs a new probe.
- **Test:** `TestWriteThatStartsAheadOfUnreadInputIsProbedAgainForDecline`. The script passed 12 of 12 runs.
- **Cost:** one system call per delayed write.
