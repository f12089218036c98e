# Commit protocol

**Problem.** An order, its charge and its stock live in up to 101 different replica groups. They must commit together,
exactly once per key, and a split after the prepares must not block the majority or let the minority guess.

| Option | Quorum rounds before the answer | Why not |
|---|---|---|
| Separate coordinator group and separate key store | 3 | The key record and the decision can disagree, which needs a second atomic commit. |
| Paxos Commit (one consensus instance per vote) | 1 to 2 | No single record to replay from; a quorum-written decision is a requirement. |
| Parallel commit (staging record plus votes) | 1 | See [parallel-commit.md](parallel-commit.md). |
| **The customer's order group coordinates** | 2 | Chosen. |

The decision, the idempotency record and the order are one `schema.Record`, in one log command.

## Details that were decided while writing it

- **The order ID is the attempt ID** (slot, term, sequence). One nearly sequential table then serves three lookups: the
  order by ID, the record behind a key, and recovery by exact attempt. The first sketch keyed records by log index and
  needed two more indexes. The cost: decisions are not in attempt order, so the event feed has its own row per log entry.
- **Aborts are logged** although presumed abort would be safe (only that leader, in that term, could commit the attempt).
  It costs 3 bytes, and it keeps the rule simple: participants hear only applied decisions.
- **Prepares wait for the stream to open.** Pipelining them behind the opening batch would save one round (about 5 ms) per
  failover, but a refund's prepare could then precede the recovered decision of its own checkout.
- **Per-customer order is a dependency graph**, not a queue, because one account creation covers up to 1,000 customers.
  A first version released an attempt when its direct predecessor was proposed. That is wrong: the predecessor can abort
  early while its own predecessor is still voting. Hence the separate `isCleared` state.
- **Proposals survive a leadership transfer.** etcd raft drops proposals during a transfer, and the transfer can fail,
  leaving a gap within one term. The purchase-limit and refund checks count proposed decisions, so the Host keeps such
  proposals and submits them in order.
- **Purchase limits are counted from the orders** when a vote carries a limit. A counter per customer and SKU would cost
  1.4 random writes per checkout on five replicas, for a feature that most SKUs do not use.
- **SKU creation and PATCH are single log commands** of the inventory group, because no reservation can exist on an absent SKU.
