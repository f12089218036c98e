# A bad sector in `mark-path` or `settings` prevented every start

**Found by** an independent tester of open leads (a model). Each start exited with `input/output error`, although the same files with zeros were replaced.

**Cause.** Their readers returned every read error. That of `generations` did too.

**Fix.** EIO counts as corruption, so the file is replaced. For `mark-path` and `generations` that revokes the mark.

**Tests.** `TestUnreadableMarkPathIsReplacedAndProvesNothing` and `TestUnreadableChecksummedFilesCountAsCorrupt`.

**Cost.** A transient EIO also replaces the file.
