# A saturated leader with a blocked log was replaced a second later

**Found by** a developer (a model) who compared this release with the promises of the second.

**Symptom.** In the load simulator, a saturated leader whose log blocked kept its groups for 3.4 to 4.3 s. In the second release that took 2.4 to 2.6 s, and 3.5 s in one of six runs.

**Cause.** [An earlier fix](saturated-leader-silence.md) raised the load allowance to cover a long silence. The same allowance excuses latency, which a blocked log raises.

**Fix.** A log write that lasts 2 s longer than the member's iterations and the quorum's disks explain is evidence against it, whatever the allowance. The six runs take 2.3 to 2.6 s, and one 3.5 s.

**Failed attempt.** Bounding the whole latency, round trip included, replaced a merely slow leader in 8 of 120 overloads instead of 4. With the fix, the same 4 seeds fail as without it.

**Test.** `TestSaturatedLeaderWithBlockedLogIsReplaced` (`loadsim`) passes with the seeds 1 to 12, and fails with each of them without the fix.

**Cost.** None measured.
