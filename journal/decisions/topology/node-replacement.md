# A replaced machine that still runs

**Problem.** A review ran `replace-node`, reloaded, and started the new node beside the old one. Peers checked only the
certificate's name, and the newer connection displaced the older, so both processes were one Raft member. The leader
credited one's acknowledgements to the other, which can lose a commit, and the old process panicked with
`tocommit(2) is out of range`. A lost zone that returns does this with no operator error: systemd starts its nodes.

Below, O is the old process, N the new one, and A to D the other members. A member is *informed* once it refuses O.
The rejected options were rejected on paper; only the last was built.

| Option | Result |
|---|---|
| A warning in the runbook | Unsafe by default. |
| A generation in `cluster.toml` that each link's two ends must match | Unsafe until every member has the file; see below. |
| The same, and N also needs replies from three informed members | Unsafe. One uninformed candidate suffices, because the candidate counts the votes: D wins with O and the informed C, while A wins the same term with B and N. |
| N needs replies from all four | A replacement could not finish while another member is down, and a member that restarts with an old file accepts O again. |
| Members with different files refuse each other | A group has no quorum while its members are split 2 and 2, or 2 and 1 after a zone loss. Every replacement would be an outage. |
| Close all connections when a generation changes, and compare tables in the handshake | Safe, but every link of the cluster repeats its TLS handshake at once. |
| **Generations spread ahead of all other data, and are saved** | Chosen. Safety does not depend on the distribution of the file. |

## The wrong first guess

The existing recovery seemed to cover a partial distribution, since N votes only after three other members commit a fence.
But only the leader must accept N for that. B and C acknowledge the fence without ever meeting N, and can then form a
quorum with O while A and D form one with N.

## Design

Each node has a table of the highest generation that it knows for every node. It only grows.

1. A node neither sends to nor accepts from a lower generation. The check runs on every write and every received frame,
   so it covers open connections. Each frame has its origin's generation, so it covers an uninformed relay.
2. The table follows each hello, and precedes the first write on each connection after a change. A relay adopts it before
   it forwards what follows. A stream has no frames, so any change fails it, and the snapshot is sent again.
3. A node syncs the table to its data directory before it processes what follows. If it cannot, it closes the connection.

A process that learns of its own replacement, from a rejection or a reload, saves that and exits with an error.

## Safety argument

By rules 2 and 3, **a member that has received anything from an informed node is informed, also after a restart.** N is
informed from its start, and starts unverified even on O's disk, because the run directory's mark belongs to one
generation. It becomes a voter in one of two ways.

- **A fence.** The leader proposes it on N's request, so every holder of the fence is informed, and O never receives it.
  It commits on three of A to D. Any later leader, and any candidate that can still win, holds the fence, so it was informed
  before it campaigned and its requests never reach O. A leader of an earlier term needs two more members, of which at most
  one, besides O, is still in that term.
- **Four reports.** All of A to D have answered N, so all are informed, and O has nobody left.

What a member accepted from O was sent before that member was informed. To Raft it is a delayed message of a crashed process
that lost its disk, which `disk-verification.md` already covers. O counts as one of the two damaged disks until N is verified.

A member that loses its table with its disk is unverified, and is informed again by the leader or the reports that verify it.
A table with a wrong checksum therefore removes the mark too.

## Details

- The generation is the larger of the previous one plus 1 and the Unix time. A counter alone would repeat after the
  configuration directory is restored from a backup. A clock that is behind then gets the new machine refused, not both accepted.
- The certificate's subject has the generation, and the node compares it with its own `cluster.toml` at start. That stops an old
  machine that receives the new file. Peers trust the hello instead: the table already trusts every node, and a renewed
  certificate with the same subject needs no coordination.
- A frame header grew from 15 to 19 bytes. Its effect on throughput was not measured.

## What the end-to-end tests found

- The mark was first removed when the saved generation of the node itself was below its own. A replaced process saves the
  higher one, so its disk kept the mark. The mark's directory is now named after the generation.
- N became the leader of its group while the order nodes still had its old address, and checkouts stopped: a refused
  connection suppressed the search for a relay. A refusal at an address of an earlier generation no longer does.
- A relayed stream first had no generation of its own: the receiver took the origin's from the relay's table. A relay that was informed
  between its two handshakes thus vouched for O, which a transport test showed once in 15 runs on a busy machine. No data passed, because
  the change of the table fails the first hop. The hello now has the origin's generation, as each frame does.

## Not covered

Two processes with the same generation, that is, one export running on two data directories. Nothing ranks them.

## The certificate states the generation

Trusting the hello was wrong: the holder of a rotated key could claim the new generation, or announce a later one and so evict
the real machine. Peers now read the generation from the certificate's subject, where every issued certificate already had
it, so no certificate is reissued. They check it before they adopt the sender's table, and again before each frame.
