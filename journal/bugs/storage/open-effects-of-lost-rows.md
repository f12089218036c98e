# Three effects of damaged rows that remain open (N154, N155)

**Found by** independent testers of recovery and upgrades (models). No fix was built for any of them. The options below come from reading the code, and were not run.

**Bad blocks of customers' holds are not repaired (N154).** Each replica blocks in the middle of an entry, at its own index, so every source is too old or too new for the others.
Accounts and SKUs escape by taking a row as of a later index. That covers only `state.Rows`, and relies on the row's value affecting nothing else.
A customer's row also decides the write to `state.Holds` and the cached counts, so both would need the same treatment. Test: `TestBlockedReplicasDoNotRepairHoldsAsExpected`.

**A row that no replica has blocks every snapshot (N155).** A snapshot is a copy of verified files, and any damaged one fails it. Sending the damaged file needs a stream that marks the lost key ranges,
behind a cluster version. The receiver must also keep its own copy of those ranges, which may be the last intact one. Test: `TestLostRowBlocksSnapshotAsExpected`.

**A lost outcome stops all sales after an upgrade from a release without the comparison of sales (N155, U25).** The scan repeats its failed read, and the stock's comparison needs every order group's sum.
Skipping the block would make the sums differ and demand a salvage. Skipping the comparison would serve a cluster that has accepted a loss, which it exists to stop.
A fix must exclude the same attempts on both sides, and has no way to do so for the stock, whose rows name no order. Test: `TestLostOutcomeBlocksVerificationAsExpected`.
