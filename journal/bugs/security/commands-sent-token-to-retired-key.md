# Commands sent the admin token to a retired machine (N134)

- **Found by** an independent tester of networks and guards (a model): after an automatic replacement and a rotation, nearly every `status` sent the new token to the retired key.
- **Cause:** a command asked the machines of `cluster.toml` for the topology with the admin token, and only then learned which were retired.
- **Fix, in two parts.** The topology is read with an HMAC of the admin token, which permits nothing else. Commands store the retirements in `retired-keys.toml`, refuse those keys in every handshake, and do not ask those machines.
  `export-node` copies the file, and `rotate-token` refreshes it first.
- **Why both.** The file alone leaves the first command after a retirement. The derived token alone leaves a cluster that is down, and nodes of 67b5aa4f, which refuse it: until it has three corroborated answers, the command repeats the read with the admin token at the refusing machines whose key no answer shows to be retired.
- **A return to earlier disks** revives a machine. If answers lack a stored retirement, the command waits for all sources, and drops it only if more than half of those that are no spares answer and none has it.
  Letting any corroborated answer overrule the file was rejected on paper: a cut-off node stays corroborated.
- **A wrong first version** refused every request to a retired name, also without TLS. `fault heal` then failed in a `dev` cluster after a replacement.
- **Two regressions,** which a second tester (a model) found. Any one answer to the derived token ended the search, so a cut-off upgraded node hid the topology of nine nodes of 67b5aa4f.
  Stopped spares counted against the majority, so after a return to earlier disks every command refused a healthy leader.
  `TestOutdatedUpgradedNodeDoesNotHideTopologyOfOthers` and `TestStoppedSparesDoNotCountAgainstMajority` show them, and `TestRefusalByRetiredMachineGetsNoAdminToken` guards the first fix.
  The second case still showed the refusal directly after the return, when the payment nodes had no committed topology for 2 s. It passed with a wait of 8 s.
  That tester also saw by reading that the first fix spared only retired machines, not rotated keys, and that `init` accepted an earlier cluster's `retired-keys.toml`. Unit tests confirmed both, and both are fixed.
- **What remains:** a directory that has never seen the retirement, used while no informed node answers, has nothing to go by.
- **Tests:** `TestRetiredMachineGetsNoAdminToken`, `TestOnlyMajorityOverrulesStoredRetirement`, `TestAPIClientRefusesStoredRetiredKeys`, `TestTopologyTokenReadsOnlyTopology`.
- **Cost:** a second round of requests while all nodes run 67b5aa4f. Commands write one file into the configuration directory, if they can.
