# Two members passed their groups back and forth after `replace-node`

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** On machines with several nodes, a node moved to a new host. Each group of a replica set then changed its leader twice a second, until another node restarted. `status` passed, and no answer was wrong.

**Cause.** The ranks balance leaders over hosts, so they depend on every `peer_address` at a node's start. Two members that had started with different files each preferred the other.

**Fix.** A probe carries its sender's own rank, as it carries its condition, and scores use that. All members then have one order; the index in the group breaks a tie.

**Rejected.** Ranking again at a reload leaves the loop until the last node has reloaded. A backoff of successful transfers only slows it.

**Test.** `TestMembersWithDifferentRanksSettleOnLeader` (sim) had 50 elections in 5 s without the fix. The tester's two scripts had 37 to 39 leader changes in 20 s, and now have none.

**Cost.** One byte per probe, within peer protocol 6. Until all members have restarted with one file, the leaders may be less evenly spread over the hosts.
