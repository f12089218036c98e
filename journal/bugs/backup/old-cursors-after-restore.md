# Old feed cursors got 400 or 413 after a restore

- **Found by** an independent tester of backups, and a review of the documents (models).
- **Symptom:** a consumer restarts its feed on 410. It got 413 with the cursor of 720 order groups at a cluster with 4, and 400 with a cursor of the first release, and stopped.
- **Cause:** the limit of a request's head follows the cluster's own number of groups. A cursor of version 1 names its cluster only in its checksum.
- **Fix:** the refusal of a large head keeps the beginning of its target, which has the cursor's cluster. A limit for the largest cluster would have let every connection buffer nine times as much. A cursor of version 1 with another checksum counts as another cluster's.
- **Second attempt:** over HTTP/2, the first kept the target only if that field itself passed the limit. An independent tester (a model) found the gap.
- **Tests:** `TestFeedCursorOfLargerClusterIsInvalidated`, `TestForeignCursorIsInvalidatedWhicheverFieldExceedsTheLimit`, `TestVersion1CursorStaysValid`.
- **Cost:** a damaged cursor of version 1 also gets 410.
- **Remaining:** HTTP/2 ends the connection at 16 times the limit, which no cursor reaches: 4,096 order groups are allowed 64 KiB, and a node of the smallest cluster answered 125,000 bytes with 410. A proxy, or a client that enforces the node's announced limit, can refuse a large cursor itself.
