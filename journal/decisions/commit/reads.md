# Confirming reads

**Problem.** A leader may have been deposed without knowing it, so a linearizable read needs a quorum round.

| Option | Cost under checkout load | Risk |
|---|---|---|
| Leader lease | none | Wrong after a pause or a clock jump. |
| Batched ReadIndex | 8 more messages per batch, as many as a log entry | Requests are dropped silently and need their own retries and contexts. |
| **Wait for the next log entry of the term** | none: the entry is proposed anyway | On a read-only load, each batch also costs a sync (about 0.4 ms), and reads stop if a majority of disks is full. |

With one read per ten checkouts, every entry interval has a read, so ReadIndex would double the Raft messages. Using it
only when idle would keep two mechanisms for 0.4 ms. The log entry is the only one.
