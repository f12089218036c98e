# Where leaders are at the loss and the return of a zone

Real figures are single runs of a shared machine.

## Inventory groups of large clusters do not return for rank

**Problem.** With [1,000 nodes](../../experiments/performance/thousand-nodes.md#second-run), two of the five worst moments were an inventory group's move to a better rank. All checkouts of that group wait while the successor connects to 134 coordinators.

The load simulator now has a cost for handshakes. With 135 nodes, and 14 ms per handshake to stand for 1,000:

| Option | Longest wait at the return |
|---|---|
| Every group returns | 638 ms. The successor was silent during its handshakes, so an election followed. |
| **From 24 order groups on, a better rank alone moves no inventory group** | 138 ms |
| No group returns | Not built. After a restart of each zone in turn, the last zone would lead nothing, and the other hosts half as much again. |
| The successor connects before the transfer | Not built. It needs a new message, and the same handshakes on a member of the quorum. |

A set of inventory groups serves all zones, so its rank saves no round trip. Not measured on real processes.

**What stands in the way.** With unrouted clients, every node connects to each returning order leader: 479 ms. The reconnections after a long cut are not modelled.
