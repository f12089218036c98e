# With the default flags of `node`, old disks served after a restart (N123, U13)

- **Found by** reading, and shown by an independent tester (a model): all nodes restarted on old copies without a reboot, and a key committed twice.
- **Cause:** without `--run-dir`, a start kept no high-water mark. That dated from when the marks were in the run directory. They are in `/dev/shm` with the boot ID, so the run directory only lets an operator or a test declare a reboot.
- **Fix:** the directory of the marks is the default run directory, and the mode without marks is gone. A second directory in `/dev/shm` would have needed the same checks of its owner.
- **Tests:** `TestDefaultRunDirectoryKeepsMarksUntilReboot`. `TestEverySequenceOfStartsInOneBoot` lost its exemption for starts without the flag.
- **Cost:** every node needs a writable `/dev/shm`. A return to a copy needs a reboot or the removal of that directory, as it did with the flag. A container that loses `/dev/shm` still counts as rebooted: nothing else there outlasts the process but not the disk's rollback.
