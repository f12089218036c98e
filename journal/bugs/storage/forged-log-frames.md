# Client data that passed for a log frame

**Found by** an independent tester of recovery (a model). Checkouts whose `metadata` repeated 16 chosen bytes made intact logs count as corrupt
at the next restart. With three such nodes, the order database waited for `trust-disk`.

**Cause.** To tell corruption from a torn write, recovery looks for later frames at each block boundary after the last valid one. It accepted
plausible sizes and a sequence number. In a recycled segment or a torn write, those blocks start with old payload.

**Fix.** Log version 4 starts each frame's payload with a tag, computed from its sequence and a random key that every segment inherits. Only
tagged frames count. The first key of an upgraded log is the salt of its last old segment, so it survives the loss of the first new header.

Requiring the checksum chain would not have been enough: a frame's checksum continues a field of the previous header, and a client can write both.
A key per segment or per lineage would be lost with the very header whose corruption it must reveal.

**Old segments** have no secret, and matter only for the first start after the upgrade. The last one is not scanned if the mark proves its end. Without a mark,
blocks inside verified obsolete frames are skipped, and a frame needs well-formed records and zero padding. A complete forged frame that an earlier release
stored can still cause one false report if the node is upgraded across a reboot. Those bytes can equal real corruption, so refusing them would hide losses.

**A second defect** showed while reading the same scan: a segment with a corrupt header and a single frame was deleted without a report, if the
frame's sequence exceeded the bound that the file sizes allowed. Tags need no bound.

**Tests.** `laterframes_test.go` in `wal`: the three `TestForgedFrames...` tests and `TestSingleFrameAfterCorruptHeaderIsDamage` fail without the fix.
`TestVersion3SegmentOpensAndShowsCorruption` checks that old segments still show every damaged byte and block before the last frame.

**Cost.** 8 bytes per frame, usually within its padding. Earlier releases refuse the new log.
