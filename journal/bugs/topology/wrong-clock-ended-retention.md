# One wrong wall clock ended the retention of retired groups

- **Found by** an independent tester of the operator's tools (a model), who offset the wall clock of one node's process. 67b5aa4f has it too.
- **Symptom:** with the metadata leader's clock 2 h ahead, a feed cursor got 410 19 s after a resize, and the retired groups' files were gone.
- **Cause:** the leader compared its own wall clock with `RetiredAt`, which one node's wall clock had set.
- **Fix:** the leader counts its ticks since it first saw each group's current `RetiredAt`.
- **Rejected:** the clocks of a majority. Reports have no time, and `RetiredAt` would still come from one clock.
- **Test:** `TestWrongClockNeitherShortensNorExtendsRetention`.
- **Cost:** a change of that leader starts the retention again, so the files can stay longer. A shorter setting applies at once.
- **The budget of automatic replacements** uses that wall clock too. I first judged that harmless. The tester then showed that two replacements under a clock 400 days ahead blocked all others after its correction.
  A time over an hour ahead no longer counts (`TestReplacementsOfClockFarAheadUseNoBudget`). A step of the clock can still renew the budget once, and each replacement needs its timeout in ticks.
