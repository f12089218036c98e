# A bad block behind an intact page cache was never repaired

**Found by** an independent tester of the state store (a model). One bit flipped on the device under a cached block. Every repair failed with `wrong checksum`.

**Cause.** A repair listed the intact blocks through the page cache, and then copied them with direct I/O.

**Fix.** It copies them through the page cache too, so such a file needs no peer. If the page is evicted in between, the next attempt fetches the block.

The tester also suspected the reverse, which a test confirmed: verification fell back to the page cache after EIO, and so missed a bad sector. It now reports the error.

**Test.** Both cases of `TestBadSectorBehindIntactPageCacheIsRepaired` fail without the fix.

**Cost.** A repair's second pass reads single blocks, like its first. That was not measured.
