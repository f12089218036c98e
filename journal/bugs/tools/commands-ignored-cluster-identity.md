# Commands did not check which cluster answered

- **Found by** an independent tester of backups (a model).
- **Symptom:** after a resize at the same addresses, `backup` with the old configuration exited 0, and its restore had 23 of 200 orders.
- **Cause:** a request named only a group. The manifest took its cluster ID and slots from the local file, and `restore` skipped items outside those slots. `stop-writes`, `status`, `audit` and `import` had the same gap.
- **Fix:** every command sends `Checkoutdb-Cluster` with each request, and another cluster's node answers 421. One check at the command's start would miss a node that changes later. `backup` also refuses an item outside its group's slots, and `restore` refuses an existing backup with one before it changes anything.
- **Test:** `TestCommandsRefuseAnotherClusterAtTheSameAddresses`.
- **Cost:** `backup` decodes each item, and `restore` decompresses each chunk once more. Neither was measured.
