# Large holds made all expiries late behind a slow link

**Found by** an independent tester (a model), as a regression of [counting expiries by their work](large-expiries-stopped-checkouts.md). With 60 ms between zones, 2,000 holds of 100 lines made one-line holds expire 1.3 to 2.2 s late.

**Cause.** The largest window had about 90 such holds, whatever the round trip, so the link bounded their rate.

**Fix.** The window grows in proportion to the latency of votes above 12 ms, up to 16 times. It takes the lowest latency since the burst's start, so that the expiries' own load cannot enlarge it. The pacing is unchanged.

**Failed.** Accepting a higher latency whenever few expiries ran. That also happens within a burst, and `TestBurstOfLargeExpiriesDoesNotDelayCheckouts` then had 469 in doubt instead of at most 200. It now takes a second without load.

**Test.** `TestLargeHoldsExpireInTimeBetweenDistantZones` (loadsim). On real processes, the one-line holds were at most 0.64 s late.

**Cost.** Up to 10 MiB of work in progress per group. Expiries keep their order, so small holds still wait for earlier large ones.
