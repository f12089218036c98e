# Three effects of damaged rows that stayed open for a time (N154, N155)

**Found by** independent testers of recovery and upgrades (models). A first attempt built no fix, and judged the options by reading. Each has since been fixed, and these were its guesses:

| Bug | The guess | What was found |
|---|---|---|
| [Bad blocks of customers' holds were not repaired](unrepaired-holds.md) | A customer's row also decides the write to `state.Holds`, so it cannot be taken as of a later index. | It does so only in a restore. |
| [A row that no replica has blocked every snapshot](lost-row-blocked-snapshots.md) | The stream must mark the lost key ranges, and the receiver must keep its own copy. | The blocks' checksums mark them. The second part was right. |
| [A lost outcome stopped all sales after an upgrade](lost-order-blocked-verification.md) | Both sides must exclude the same attempts, which the stock cannot. | Right for an equality. The stock still has a bound. |
