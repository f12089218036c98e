# A stall of 2 s shed the reads of a popular SKU

**Found by** a developer (a model) who compared this release with the promises of the second.

**Symptom.** In the simulator, 12,048 of 20,000 reads of a SKU were not served while one decision was held for 2 s, although the group was not overloaded.

**Cause.** [An earlier fix](../commit/abandoned-reads-never-expired.md) replaced the limit of 65,536 waiting reads per group by one of 8,192 per row.

**Fix.** One row may have 65,536. The limit of 256 per row applies once the group has 131,072, so no read is refused that the second release would have accepted.

**Tests.** `TestStallShedsNoReadsOfPopularRow`, and `TestReadsOfRowBeyondLimitAreRefused` for the limit (both sim).

**Cost.** A leader can retain four times as many reads, each for at most 6 s.
