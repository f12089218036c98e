# Keeping later changes behind the cluster version

**Problem.** Nodes negotiated a cluster version, but only the transport could read it, and nothing checked a log command's `Since`.
The first new command would have stopped every replica of the old binary, and no test would have shown that.

## Where the rule is enforced

| Option | Result |
|---|---|
| `Proposer.Propose` refuses a command before its version | Rejected on paper. It is called for every record, and its only possible reaction is a panic of the leader. |
| `Apply` refuses it | Wrong: a follower can learn of the version after the command has committed. |
| **The simulator checks each committed command** | Chosen. Runs with a topology start at the lowest version, so an ungated command that the random workload reaches fails them. It costs nothing in production. |

The check covers neither peer messages nor files. Only a rolling test with the previous release's real binary does.

## A new cluster

It started at the lowest supported version, so each release's own features would have needed `finalize-upgrade` on a cluster that had
never been upgraded. Taking the binary's highest version at the first start is wrong too: an old cluster whose metadata group has lost
all copies would finalize by itself. `init` now writes `first_cluster_version`, and a file without it means version 1.

## Mixed versions under random faults

In each round of faults, the simulated operator upgrades 40% of the nodes, downgrades 2%, and requests a finalization. Messages pass the
handshake's rule, and a node refuses a disk of a later version.

600 seeds passed, with 268 finalizations and 340 refusals of an old binary. Some of those are a real race: a report is up to 8 s old, so a
node can be downgraded and then locked out by a finalization that saw its newer binary. It stops with a message that names the version.
That was [narrowed later](../../bugs/topology/finalization-used-old-reports.md) to a downgrade during the command.
Without the check of the members' versions, seed 6 fails with `early upgrade`.

Both simulated binaries have the same code, so this tests the negotiation, and no decoder.

## Real processes

Ten nodes, 2 ms between zones, 15,000 checkouts/s to random nodes for 40 s, on 16 cores of a shared host; one run. Zones a and b were
upgraded and downgraded again, then all three were upgraded, and the upgrade was finalized: seven graceful restarts of a zone.
No request failed, p99 was 233 ms, the longest wait was 413 ms, and the audit was clean. The new binary only claimed another version.

Two earlier runs had waits of 406 and 408 ms, but upgraded nothing. They replaced a symbolic link, which `dev` had already resolved.
`finalize-upgrade` showed that by reporting version 1.
