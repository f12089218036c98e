# How the formats of a release stay frozen

**Problem.** From this release on, upgrades roll. The cluster version existed, but nothing noticed a change that ignored it: the only golden file listed the commands' numbers,
and the "next binary" of the upgrade tests was this one with a higher version.

## Options

| Option | Result |
|---|---|
| A hash of the simulator's messages | Changes with every timer, so people would regenerate it by habit. |
| A hash of the encoders' source | Changes with every optimization. |
| Decode golden bytes, and encode them again | Misses two fields that swap on both sides, and many decoders are inside actors. |
| Hand-written sample values | A new optional field stays zero, and so invisible. |
| **Samples that reflection fills, by the fields' names** | Chosen for encodings. A new field that is encoded changes the bytes. A renamed one needs a line in `formerFieldNames`. |
| **Recorded logs, applied again** | Chosen for rules, rows and checkpoints. Their bytes are inputs, so timing does not matter. |
| **The previous release's binary in one cluster with this one** | Chosen for what bytes do not show, such as the order of a snapshot's frames. |

The lists come from the source: the constants of each stored type, the command registry, the tables, and the fields of JSON and TOML documents. A message type without golden bytes, a command in no recorded log,
or a table that no log writes fails a test. The first rebase showed that: two message types had been added meanwhile. The test also found that the registry allowed `BatchWithRows` in inventory groups, which never propose it.

About 150 logs of 4,700 are kept, in about 160 KB, so that each command, variant and pair of consecutive commands is in three. They replay as a follower. The leader's own path is covered because the simulator compares all replicas after each entry.
Of 14 changes planted by hand (swapped fields, new constants and keys, changed rules and checksums), each failed a test.

**Not covered by bytes:** the bodies of a resize's short messages, the order of frames in snapshots and repairs, and the compressors' output, of which any valid form will do.

## A trial with a later binary

A throwaway build added a message, a field of a message, a log command, a table, a setting, a key of `cluster.toml`, and fields of the status and the handshake, all gated. On eleven processes under `check`, it rolled in zone by zone,
with kills and with erased disks on both binaries, rolled back completely, rolled in again, and finalized. Nothing new appeared before that, and all of it afterwards.
The history was clean (16,415 commits), and the longest interval without an outcome was 0.55 s.

It found one defect, which no later release could have fixed in this one: **after the finalization, the old `backup` succeeded**, and would have lacked any new table. It now checks the version before it starts and before it adds the point.
Reading the code showed the same for `dump`, which also took a newer log format for damage, and went on without the log.
