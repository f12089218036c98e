# A bad sector in the log prevented every start

**Found by** an independent tester of disks (a model). With EIO for one block of a released segment, each start exited with `input/output error`.

**Cause.** Recovery read the first 64 KiB of every segment, and all of the needed ones, and returned any read error.

**Fix.** After EIO it reads the file block by block, and takes zeros for the bad ones. The usual checks then decide whether anything needed is lost.
A bad sector after the last valid frame could hide an acknowledged write, so it counts as corruption unless the mark proves the log's end.
A segment with no readable block, or over 256 bad ones, still stops the start: the device may return, and recovery would have discarded the file.
The running node's verifier had a similar fault, and now reads only a segment's written part.

**Tests.** `TestUnreadableUnneededBlockKeepsLogProven` and `TestUnreadableNeededBlockIsCorruption` fail without the fix. The second also
caught a first version that took an unreadable end for an old copy of the disk.

**Cost.** After a reboot, a bad sector in unused space of the last segment makes the replicas recover from their peers.
