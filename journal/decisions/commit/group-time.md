# A group's timestamps come from a majority of its clocks, and never decrease

**Problem.** `created_at` was the leader's wall clock. After that clock was set back by 120 s, `refunded_at` preceded the order's
`created_at`, and so did the customer's next order. A failover to a machine with an earlier clock did the same. Request deadlines
were wall-clock milliseconds too: after the same step, a request that was 1 s late had 119 s left.

| Option | Result |
|---|---|
| `max(wall clock, last stored timestamp)` | Never decreases, but one leader whose clock says 2099 stops the group's time until 2099, and would open every timed sale. |
| The same, ignoring a stored time that is far ahead | Gives up the order exactly when clocks are set back far. The two cases look the same from one machine. |
| Wall clocks in the Raft trailer or the probes | A new leader always has a majority's readings, but each Raft message grows, and replication would own a concern of order groups. |
| The leader asks its followers | One more round trip in each failover, behind the followers' apply backlog. |
| **Each replica sends its clock to the others once a second** | Chosen. 20 messages per second and order group. A successor has its estimate before it is elected. |

**Design.** The group's clock is the third highest of five: the latest time that a majority has reached. Two clocks that are ahead cannot
advance it, even while two other members are down. Delay only makes a reading look older, so each member counts with the highest of its
last three. A leader logs a `GroupTime` command ahead of a record that is later than the logged time, and no leader issues less.
Timestamps therefore never decrease in the order of attempts. They stand still while the majority is behind.

The first draft took the lower bound from the records themselves. That fails for a refund, which must not precede its order even if an
earlier release stamped that order in 2099: the refund would then have moved the whole group to 2099. A separate command also spares
followers the decoding, and is the logged time that an expiry needs.

**Inherited records**, of a backup or an earlier release, do not move the time. At first they did, up to 24 h ahead, to keep the order of timestamps across an upgrade.
One wrong clock of the old cluster then opened sales and expired holds early, and stopped the time, and with it all expiries, for as long as its lead.
With an inherited record at T + 14 h and a sale from T + 1 h, no `created_at` at T both follows that record and precedes the sale.

| Option | Result |
|---|---|
| Follow the record, and judge sales and expiries by the clocks | Breaks the rule that a sale applies exactly if `created_at` is in it. |
| Refuse writes until the clocks reach the record | An outage of up to 24 h. |
| Follow only timestamps that a majority has issued | A backup mixes both kinds, so it would need a new field. It helps only if three clocks of the new cluster are behind, and harms if three of the old one were ahead. |
| **Ignore them** | Chosen. A new record can precede one from a wrong clock, as it could beyond 24 h and in every earlier release. A refund still never precedes its order. |

That deleted a search of 80 seeks and a replicated field. Test: `TestRestoredRecordFromWrongClockNeitherOpensSaleNorExpiresHold`.

**Limits.** If three clocks of a set ran ahead and were corrected, the time stood still until they reached it. While two members had been down since a
replica started, one slow clock among the other three slowed its estimate. [Bounds on the time](time-bounds.md) have since replaced both rules.

**Deadlines** are now monotonic: the wall clock at the start of the process plus the time since. A gateway can still hold the offset of
an earlier process, so a deadline more than 10 s ahead counts as passed, and the refusal carries the new clock.
