# A cutover invalidates the cursors of whole-database lists (U56, open)

**Found by** a model, from reading. The next page after a cutover gets 410, so the reader starts again. No row is skipped silently.

**Cause.** Such a cursor is one group's index and a position in its table, whose order is not that of the slots. After a split, the rows before that position are in several new groups. After a merge, one group has read and unread rows side by side.

**Options,** none of which was built:

| Option | Objection |
|---|---|
| Finish the list in the retired groups, as the feed does | Their rows stop changing at the cutover, so a page would have stale balances and stock. |
| A position per range of slots, with a filter in each group's scan | It would work, but is a new cursor format and a new kind of read. |
| Start again silently | The list would repeat rows. |

A feed cursor that is idle beyond `retired_group_retention` gets 410 because its groups are deleted. Keeping them for ever would keep the freed machines. That part was not run again.

**Test.** `TestListCannotContinueAfterCutoverAsExpected`.
