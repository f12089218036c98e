# Nodes whose settings differ

**Problem.** One node was restarted with another `hash_seed`. Once it led, it found no stored key and charged a retry again.

| Option | Result |
|---|---|
| One digest of `cluster.toml` | Addresses and generations differ legitimately, and a mismatch names nothing. |
| The values themselves in the hello and on disk | The groups of 1,000 nodes make every hello tens of kilobytes, and messages would print the secret seed. |
| Peers only | Misses a change that is distributed to all nodes. |
| The disk only | Misses a new or erased machine, which installs a snapshot that was hashed with the other seed. |
| **One digest per setting, compared with the disk, with each peer and at a reload** | Chosen. |

The disk's record is written only after the stores have opened. A disk from before the record existed is therefore compared
through its data first, and a wrong file at that start does not pin the wrong values. The first version of the record
covered all groups; a wrong boundary between order groups, which the order nodes refused, was then pinned on all payment nodes. It
now covers only the hosted groups.

A corrupt record is rewritten, because
refusing to start would turn one flipped bit into an outage, and the peers still check.
