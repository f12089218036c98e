# Repairing damaged stores

## Problem

A replica that read a bad block set its store aside and restarted empty. With one flipped bit on each of five replicas, each new leader did so in
turn, the group started again empty, and a retry was charged twice. Every block still had four intact copies.

## Options

| Option | Verdict |
|---|---|
| Identical files on all replicas, repaired block by block, as in TigerBeetle | The smallest repair. But checkpoints, merges and the compressor's output would have to be a function of the log, across releases. All five replicas would checkpoint at the same moment, and migrated stores start from different checkpoints. Not built. |
| A snapshot that is combined from several members | They would need the same applied index, which members that are blocked on different rows cannot reach. It also moves the whole store for one bit. Not built. |
| Fetching the lost key range, and rewriting that file | Chosen. |

## Why it is exact

Let the damaged file hold the writes of the entries up to L, and let the replica have applied A. Take a row of a peer as of any P from L to A.
If no entry in (L, P] wrote the row, it has its value at L. If one did, the replica's newer file or buffer hides it. So reads give the state at A,
even if each row comes from another peer. Files are ordered by age, so a peer can also serve the states of some earlier checkpoints, and it reads
only the files that overlap the damaged one in time. That makes it unlikely that its own damage is in the way.

The repaired file may not enter a manifest whose checkpoint is before P, or a replay would read rows from its future.

A replica that cannot apply because of the damage, while its peers have only later states, takes a whole snapshot. If no peer is intact then, see `five-blocked-replicas.md`.

## Failures and wrong guesses

- The first version skipped the manifest whenever a repair was ahead of the checkpoint. A checkpoint that was already running was then reported durable
  without being written, and the log was released. It was found by reading; `TestCheckpointThatRepairOvertakesIsDurable` covers it.
- A reply first ended with the range's last key, "which must exist". It need not, if the file had been repaired with later rows before.
- `Restore` reads accounts, and ran before the node had a transport, so a bad block there would have blocked the start for good. It now runs in the replica's first step.
- No peer can supply a replica's list of files, so the manifest has two copies. A crash between the first two copies looked like damage, which the
  test of a power loss at every write of a migration found.
- A deleted file that is still open loses nothing, and is rewritten locally. Reads never notice it, so verification lists the directory.

## Independent test

A model reviewer ran `check` and `bench` twice for 150 s, while flipping bits in, truncating and deleting random sstables and manifests on
up to all ten nodes, with restarts. The nodes reported 184 and 209 repairs. No answer was wrong, and afterwards the five replicas of
every group had the same rows and metadata at the same index.

## Limits

The simulator models bad blocks as refused reads on any number of replicas. The repair itself runs only in the store's and the end-to-end tests.
Stores of the first release are not repaired: with a bad block in all five at the upgrade, the group keeps them and refuses requests.
A process that restarts to install a snapshot no longer lists the damage as repaired; its log has it.
