# A live topology that no checkout needs

**Problem.** Placement was frozen at `init`. A dead machine stayed a missing member until an operator ran `replace-node`
and distributed files, and every release stopped all checkouts, because peers had to have equal protocol versions.
This entry extends [A replaced machine that still runs](node-replacement.md). The rejected options were rejected on paper.

## A generation names its machine

A spare takes over a member's ID, so Raft's configuration never changes, and it recovers as an empty disk does. That is safe
only if two machines never run one member in the same generation, and if peers learn the binding before the spare's data.

| Option | Result |
|---|---|
| Unix time, even for the controller and odd for `replace-node` | A clock that is behind lets a re-keyed spare tie with its old key. It also needs a second table, of bindings, that spreads by the same rules. |
| The previous generation plus 2 | A metadata group on old disks gives the same number to another spare. |
| Peers accept a binding only from the topology | A node with an old file and an empty disk refuses a set whose machines have all been replaced, and so never gets the topology. |
| **64 bits: binding number, machine, certificate generation** | Chosen. No clock, no tie, and the three fencing rules spread the binding. A frame header grows from 25 to 29 bytes. |

A spare's key can therefore claim a binding. It could already evict any node by announcing a generation. The keys of members
and of retired machines cannot: a retired spare's own index gets the highest certificate generation.

## The nodes' copies outlive the log

The metadata group shares its disks with an order set, so it sees the same old, empty and restored disks. Reporting
`rolled_back` and waiting for an operator would have added a procedure. Instead `Topology.Merge` is a join: settings come from
the higher epoch, while machines, bindings and the cluster version never revert. Nodes exchange copies whenever their
stamps differ, and the leader logs whatever its node has beyond the log. The stamp has a checksum, since old disks repeat epochs.

The only command swaps the whole topology if the stamp is as expected. Decisions are pure functions in the leader, so
replicas with different binaries cannot apply a change differently.

**A wrong guess.** A leader that waits for a quorum of every set seemed enough. With all members on copies, the simulator
showed it confirming a second epoch 2 while the spares had epoch 3, whose settings would win. It now also waits up to 4 s for
the spares and gateways. If those are down too, a setting can still revert.

## Independence

The group is not in `Layout.Groups`, `Engine.Replicas` or its set's groups, and has a reserved ID. Code that routes, copies,
confirms or scores therefore cannot depend on it by accident, and no loop over groups needed an exception.

The shared log was a dependency that the design had missed. Segments are released in order, so one uncommitted entry of a
leaderless metadata group kept all later ones: 512 after 41 simulated seconds, and growing. The group now rewrites its tail
every 30 s, and discards a log that has lost its store.

A gateway without a writable directory relied on its cluster file for generations, and no file has bindings. It would
have lost its links at the first replacement, so it now adopts them unsaved.

## What a separate test found

- **Health came from status problems.** Only a leader lists `rolled_back`, and only some time after its election. At one
  restart, a spare retired the only disk with the lost writes. Reports now have each member's stored recovery state.
- **A generation is a binding too.** It can be stored without the topology, after a power failure or on a gateway. It then
  fenced the member, and nothing promoted the spare. Agents now merge such bindings into the topology.
- **A compare-and-swap in the log does not protect a requester.** A delayed request reverted a later setting, so requests have an expected epoch too.

## Removing a spare

A dead spare failed `status --wait` for ever. Deleting its entry would shift every later machine's ID, so `remove-nodes` sets a mark
that never reverts, and the machine gets the generation that fences a replaced one. Two histories of the metadata group can remove and
bind the same spare. The binding then wins, because a member without any machine would need a case in every reader of the topology.
If peers have stored the fence, that member is merely dead, and is replaced again.

The first version still failed `status --wait`: the path check probed every gateway, and no gateway had been retired before.

## Cost

Ten nodes, 2 ms between zones, three alternating runs, counts for the whole cluster. The host was loaded, so no times are given.

| Per second | Before | After |
|---|---|---|
| Messages, idle | 2,513; 2,526; 2,521 | 2,705; 2,725; 2,705 |
| Log syncs, idle | 53; 56; 55 | 53; 56; 54 |
| Messages at 5,000 checkouts/s | 14,290; 14,031; 14,002 | 14,403; 14,745; 14,164 |

Members send heartbeats within their set, and one submits all five reports, so the metadata leader gets one message per set and second.
Nothing was measured beyond 20 nodes.

## What the next steps need

- **The first gated change.** See [Rolling upgrades](rolling-upgrades.md).
- **Resharding.** See [Resharding](resharding.md).
- **Leader placement.** Reports need speed and load, and probes must announce the topology's ranks.
- **Replacement.** A new metadata leader restarts the timer, because it cannot know when a zone returned. A spare that
  replaces the preferred leader thus delays a second replacement by another timeout. Zone maintenance with an expiry is not built:
  a zone that is down blocks replacements anyway, and `dead_node_timeout` covers a single machine.
