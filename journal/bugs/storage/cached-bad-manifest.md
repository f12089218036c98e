# The page cache hid a bad manifest

**Found by** an independent tester of the state store (a model) as a lead, and repeated by a developer (a model). One bit of an idle group's manifest was flipped on the device.
Four verifications passed. Both copies could thus go bad unnoticed, and the replica would lose its store at the next reboot.

**Cause.** Each verification read the pages that the previous one had cached.

**Fix.** A manifest's pages are evicted before it is read. The same damage was then found and repaired.

**Test.** `TestBadManifestBehindIntactPageCacheIsFound` fails without the fix.

**Cost.** A few small disk reads per group every 10 s.
