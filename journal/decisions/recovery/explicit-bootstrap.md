# Only `bootstrap` creates groups, and only on disks that it has recorded

**Problem.** Ten nodes that all started without their volumes formed a new cluster, which declined the retry of a committed key.
Every machine then equals one of a first start, so no protocol among the nodes can tell the two apart.

This replaces the handshake between the databases and the [marker files](../../bugs/recovery/empty-nodes-formed-new-cluster.md),
whose entry had rejected a command because it changes the first start.

## Options

| Option | Result |
|---|---|
| Handshake between the databases | Protects one empty database beside an intact one, and nothing else. |
| Markers outside the data volume | New machines have none. `systemctl clean` removed both kinds. |
| A plain `init` command, as in CockroachDB | Deployment automation repeats it, also on replaced disks. |
| An ID per process instead of per disk | Needs no file, but an interrupted bootstrap could not continue after a restart. |
| The command writes its record when it first runs | A directory of an earlier release, or a node's export, has no record and looks new. |
| **`init` writes the authorization, and the command consumes it** | Chosen. A missing file authorizes nothing. |

## Design

`bootstrap.toml` goes from `new` to `started`, with the disk IDs, to `finished`. Each step is durable before the next request.

- `new` needs a reply from every node with replicas, and all must be empty. One created replica turns a stale copy into `finished`.
- `started` allows only the recorded IDs, and the node checks the ID itself. The groups can serve in this state, so a disk
  draws a new ID whenever its log is missing, even if the file with the ID has survived.
- `finished` allows nothing. That also covers images of the disks from before the bootstrap, which still have their IDs.

The core has one event, `CreateGroup`. It raises the term from 0 to 1, and the ordinary recovery from reports does the rest. So two disks
per group can be lost at any step. With three, the command fails, because it cannot know that the groups have not served.
In the load simulator the first leaders are elected after 110 ms instead of 240 ms.

## Restore in place of bootstrap

A request between the creation and the restore's first command would be stored, and the restore would refuse the cluster.

- A gate in the nodes would have to cover gateways and restarts.
- A closed initial state for all groups would change the replay of existing logs.
- Chosen: `CreateGroup` can carry the group's first log entry, in term 1, which has no leader. For a restore it is `ReserveRestore`.

## What remains

The argument in this section was [refuted later](four-remaining-wrong-answers.md#a-second-bootstrap).

A complete copy of the directory from before the bootstrap, together with empty disks on every node, is a first start to every participant, once every machine has rebooted.
The command and the nodes can read three things: the directory, the disks and the machines' memory. All then equal those of a first start, which must create the groups.
Evidence elsewhere would have to be outside the volumes and survive a new machine, so in an external service. An expiry of the authorization would only shorten the window,
and refuse a first start that was prepared early. `TestStaleDirectoryBootstrapsRebootedEmptyMachinesAsExpected` shows the case.

At first this entry omitted the reboot, and the command ignored the memory: it created nine groups beside a node whose high-water mark showed that it had served.
Such a node now reports no disk ID, so no request can create its groups, and the command counts it like an original disk. The mark of a log that never served
is provisional and counts for nothing, so restarts before the bootstrap are harmless (`TestBootstrapWithStaleDirectoryCreatesNothingBesideOneHighWaterMark`).

`dev` used to start an empty cluster after its data was removed. It now refuses, like the command: the data may be an unmounted volume.

## Wrong guesses

- The handshake seemed deletable in one piece, but its replies also told a group whether the other database had returned to a copy.
- The earlier first election shifts every later event of the load simulator by 130 ms. `TestStepFromIdleAndFailoverShedNothing` had passed
  with a p99 of 96 ms against 100, and then had 122 ms, with the same leaders. Three other seeds had 88, 88 and 89 ms before, and 87, 86 and 89 after.
- That test's failover then exceeded 500 ms too, which looked like the same noise. The cause was in the simulator: a killed process's end
  overtook its last appends, so followers adopted the dead leader again, and waited for their timeout. A connection delivers its data first.
  With that order, the longest waits of four seeds are 126 to 189 ms. Before the bootstrap changed, they were 105 to 488 ms.
