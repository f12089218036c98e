# The status page had false rates, omitted holds, and blamed the wrong part (rest of N165)

**Found by** an independent tester (a model), in a browser, at 2,000 checkouts/s.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Committed/s of 5,000 to 8,900 after a leader's return, and 849 in a resize | The rate came from the applied orders of each active group's current leader. That includes its catch-up, and omits its predecessor and retired groups. | Each replica counts what it applies as the leader (`leader_checkouts`), and the page sums all replicas. Reports of the previous release keep the old method. | `TestRatesStayConstantWhileLoadMoves`, `TestEachOrderCountsAtOneLeader` |
| Received/s of 254 in a resize | A restart, a failed poll or an added node discarded the reports, while the other nodes' rates took 3 s to rise. | A node's window outlasts its process, whose counters start at 0. | The first, and `TestReportsOutlastAddedNodes` |
| A sale of holds looked idle | Nothing counted them. | They count in arrivals, outcomes and latency. A created one is `held`, in a field of its own, since the previous release takes an unknown outcome for a failure. | `TestReportCountsHolds` |
| A cut-off spare showed retired groups as current | It never compared epochs. A probe of an unknown group even got the cause with the value 0, a storage error. | A node that others have been ahead of for two polls says so, and gives no verdict if their active groups differ. Probes of unknown groups are ignored. | `TestNodeThatMissedAnEpochSaysSo` |
| Freed nodes looked like members, and a retired group without a leader had no name | Only active groups were described. | `no active group`, and the warning of `status` | `TestRetiredGroupWithoutLeaderIsNamed` |
| One cut-off node made the page blame healthy groups for 5 s | Until the cut was proven, any late probe counted against its group. | If most nodes get that group's answer, the late node is named. | `TestLateProbeOfOneNodeBlamesNoGroup` |
| A frozen zone card; a lost focus; a lasting error after a token of 20,000 characters | The script never removed a card or cleared the error, and sent any token. | It does, and checks the length. | `TestStatusPageInBrowser` |
| `fault heal` and `fault pause zone:a` failed after a retirement | Selectors included retired nodes, and `heal` named nodes without a process to the supervisor. | Only its name selects a retired node. The supervisor heals its own nodes. | `TestFaultsSkipRetiredNodes` |

**Measured** on real processes at 1,000 checkouts/s, polling every second: 902 to 1,093 committed/s through a resize from 5 to 10 order nodes and back, and 998 to 1,068 after a zone's return.
A cut-off spare was named at the second poll.

**Rejected:** the minimum or median of the replicas' applied counts. A cut-off follower has the rate 0, and several can catch up at once.

**Wrong guess:** that any missed epoch voids the verdict. A gateway that is cut off from its start has epoch 0, and `status` then lost its diagnosis.

**Cost:** one counter in `/v1/status`. What a process counts between the last poll and its exit is estimated from the rest of its window. The first two polls at a node with an old epoch have no notice yet.
