# Cursors were judged by a stale layout, or not by their history (N111, N122, N160)

**Found by** two independent testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| A restarted gateway answered 410 or 400 to valid requests (N111). After a return to a copy, a later cursor got 503 for ever (N122). | A node could not tell whether it or the request was out of date. Lists assumed the request, and the feed the node. | It reads once from each of its groups of that kind. A source retires before anyone learns of its successors, so answers from all prove the layout current. Anything else is 503. |
| After a repeated resize, a cursor skipped 40 of 80 orders (N122). | Group IDs repeat, and a position before a group's first own event has no fingerprint. | Cursor format 4 has a hash of its groups' cutover IDs. No cursor is issued at the end of a retired group any more, since that position has no evidence either. |
| After a resize from 512 order groups, the feed's own cursor got 413 (N160). | Segments only split, and the limit of a request's head counted the active groups. | Neighbors with one group and position merge, and the limit counts the order groups of every state. |

Asking the metadata leader for the current layout was rejected: it learns of a cutover after the nodes, and can be down.
Putting the cutover's ID into the group's position would have made a leader of the previous release read it as the start of the feed.

**Tests.** `TestNodeWithEarlierLayoutRefusesOnlyWhatItsGroupsRefute`, `TestFeedCursorOfAnotherCutoverIsInvalidated`, `TestFeedCursorShrinksWithItsGroups`, `TestHeadLimitStillCoversCursorOfReplacedGroups`.

**Cost.** Up to seven more characters in a cursor after a resize, from cluster version 2 on. A cursor that was issued before then keeps its weakness until its next page.
An unknown group or step costs one read per group.
