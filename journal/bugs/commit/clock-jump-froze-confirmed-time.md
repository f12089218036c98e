# A jump of the leader's monotonic clock froze the confirmed time (open)

- **Found by** the simulator, in seed 8016075 at 6627e180.
- **Symptom:** the release and the checkout of a hold got no answer for 20 s, although three members served. No answer was wrong.
- **Cause,** from the clock's state at the end of that run: all five clocks differed by minutes, and the median was that of a member which had failed. The estimate advanced its last reading, and passed the hold's `expires_at`.
  The confirmed time advances such a reading only by what a majority's monotonic clocks have measured since. Their starting values were extrapolated by the leader's clock, which had jumped, so that interval stayed 0, and `checkExpiry` waited.
- **Not shown to be new.** The seed passes with the clock of e50c00ba, whose other timing gives another history. None of the later changes touches `confirmElapsed`.
- **No fix was tried.** By reading, the wait needs running members whose wall clocks disagree, because otherwise their fresh readings confirm the time.
- **Test:** `TestClockJumpBesideFailedMembersDelaysEndOfHoldAsExpected`.
