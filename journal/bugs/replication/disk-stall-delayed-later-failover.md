# A disk stall under load delayed a later failover by 12 s

**Found by** an independent tester of the fixes for recovery (a model).

**Symptom.** On an idle cluster, 17 s after a member's disk had stalled during an overload, a pause of that member stopped its replica set for 12 s.

**Cause.** [An earlier fix](saturated-leader-silence.md) excused a saturated member's latency without a bound. A stalled disk reports twice the stall's duration, and the allowance decays by 0.5 s per second.

**Fix.** At most 2 s of latency is excused, so the allowance ends within 16 s.

**Test.** `TestDiskStallDuringSaturationDoesNotDelayLaterFailover`.

**Cost.** A saturated leader whose latency and silence together exceed 8 s is replaced.
