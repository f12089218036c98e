# Replays during the last backup failed a move

- **Found by** an independent tester of the operator's tools (a model): after `stop-writes`, about one backup in eight lacked a group's `stopped_version`, and `restore --retire` refused it. Nothing was lost, but writes stayed stopped for longer.
- **Cause:** the backup requires an idle group, and a replay whose outcome was being read from the disk counted as a running transaction.
- **Fix:** a group with stopped writes counts no lookups. Waiting for an idle moment would have failed under steady replays.
- **Test:** `TestReplayLeavesStoppedGroupIdle`.
