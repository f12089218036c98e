# Sales and expiries use bounds on the group's time, and timestamps an estimate

**Problem.** One number, a lower bound extrapolated by the leader's monotonic clock and never decreasing, was both the timestamp and the judge of sales and expiries.
It was [too old for a replaced sale](../../bugs/commit/replaced-sale-misjudged-carts.md), [lagged by the links' delay](../../bugs/commit/group-time-lagged-by-link-delay.md),
[stayed ahead of corrected clocks](../../bugs/commit/group-time-stayed-ahead.md), and [followed one wrong clock](../../bugs/commit/one-clock-moved-group-time.md).

These options were compared by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Add half a round trip to each reading | Errs in both directions on asymmetric links, so sales would open early. |
| The leader's wall clock, if it is plausible | Exact with correct clocks, but one clock that is slightly wrong decides. It does nothing for a replaced sale. |
| Stamp with the upper bound, and delay each decision until the lower one has passed it | Exact, but every checkout would wait for the followers' apply backlog, which widens the bounds. |
| Inventory votes Contended if its sale was patched after the attempt began | Needs the patch's time from the inventory leader's single clock. |
| **A vote has the period in which it holds, and the coordinator checks that against both bounds** | Chosen. A SKU without a sale costs nothing. |

**Design.** A clock reading has its sender's uptime, and a lower bound of the receiver's. That gives each member's clock an interval, as in NTP, without more messages.

- The *upper bound* is the third highest of the intervals' ends.
- The *confirmed time* is the third highest reading. A silent member's reading advances only by what three monotonic clocks have measured since. A decision that needs a later one asks the members, at most every 20 ms.
- The *estimate* is the leader's wall clock if that is within the bounds, and otherwise the lower bound. It leads the confirmed time by at most 3 s.

A vote's period is the interval around the attempt's timestamp in which none of its SKUs' sales starts or ends. It counts if the confirmed time has reached its start, and the upper bound has
not reached its end when the vote arrives. The true time of the vote is then in it too, so the verdict is that of the instant at which the SKUs were read. Otherwise the attempt aborts,
and its retry waits without reservations until the boundary is on one side of both bounds.

**What failed.**

- Confirming by the raw readings alone was dropped before it ran: with two members down, one slow clock would stop every expiry.
- In 5 of 1,638 seeds, a time was stored and later set back. A restarted or newly heard member had vouched for whatever the leader had measured, which it no longer does. Jumps of three members still advance a silent one.
- With random clocks and two members down, a new leader's bounds were minutes behind the log, and carts waited forever in 4 of 4,000 seeds. A member that a process has never heard now counts with the logged time less 3 s.

**Cost.** A vote on a SKU with a sale grows by up to 14 bytes, and a clock reading by about 26. Carts in flight at a boundary make one more attempt. An expiry waits for up to 20 ms and one round trip.
All of it needs cluster version 2.
