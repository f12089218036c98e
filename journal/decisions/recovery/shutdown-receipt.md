# The wait after a reboot stays; a receipt can end it for planned reboots

**Problem.** A group needs three verified members, or reports from all five. So it stops although its majority runs in two cases:

1. A zone with two members is down, and a third member reboots.
2. One member has long been dead, and the other four lose power.

A remedy must keep the tolerance of two old disks, every case that serves today, and the round trips of a checkout.
This continues [the waits after a reboot](waits-after-reboot.md). Only the model was built.

| Design | Safe in the model | Serves | Loses | Verdict |
|---|---|---|---|---|
| Give up a silent member during the wait | No | Both | Acknowledged writes | Rejected |
| Exclude silent members in advance | Yes | 2; with two excluded, 1 | 18 or 24 of 243 cases | Rejected |
| A receipt at every orderly stop, beside the mark | No | 1, if planned | Acknowledged writes | Rejected |
| **A receipt that replaces the mark before a reboot** | Yes | 1, if planned | Nothing | **To be built** |

## Why the wait stays

Today any three verified members may commit without telling anyone. Take a write on A, B and C.

- C reboots onto an old disk, and A and B fall silent. C, D and E now have the disks and memory of case 1 without that write.
- Or A dies, all others lose power, and B and C return on old disks. The four have the disks of case 2 without that write.

A rule that serves either case loses the write in its twin. To differ, the twin must be forbidden in advance, which takes a
serving majority away, or the write must leave evidence outside the group before its response. Three newer mechanisms were tried against that.

**Given-up epochs** can forbid it in advance: a quorum commits that a silent member is given up, and `Evaluate` then awaits no report from it.
That is safe, but the excluded member no longer counts when it returns without a reboot. Of the 243 assignments of verified, silent and rebooted:

| Excluded | Gained | Lost | A lost case |
|---|---|---|---|
| One | 11 | 18 | Its partition ends, and a zone with two others fails before it has recovered |
| Two | 29 | 24 | They return and a third member fails before they have recovered, although four run |

An earlier study's separate model, which put the commit set in the log, got the same four counts.

**Spares** shorten case 2 to the time before a replacement has caught up, about five minutes by default. They cannot end a wait that has begun:
an empty disk in the silent member's seat is a third lost disk. That is the defect `SilentMemberGivenUp`, and the reason why a replacement needs three verified members.
A spare is in its member's zone, so it does nothing for case 1.

**Witnesses** are such outside evidence, but not for an order group's commits. The payment group has the prepare before the response, and the decision
only afterwards. An undecided prepare therefore looks the same whether or not its decision was acknowledged and lost, and under load there always is one.
Witnessing the decision [doubled the median latency](witnessed-writes.md). So the argument stands for order groups, and with it the wait.

It does **not** stand for payment groups, whose votes take effect only through decisions in the order logs. A rebooted payment group could ask
every order group, each verified by its own disks, for the last position that it relied on, and continue without a silent member if its target covers those.
That would serve both cases when the missing machines are payment nodes. It is an argument without a model. It needs that position in the order log ahead of each
decision, a barrier against votes in flight, and a way back for a silent member with committed entries that nobody used. It also loses what the group has witnessed last.

## The receipt

A high-water mark proves a disk because memory cannot be old. A receipt **moves** that proof into one peer's memory for the length of a reboot.
It is valid once, so a copy from the same or an earlier stop proves nothing.

| Message, between the nodes of a replica set | Fields |
|---|---|
| `ReceiptRequest` | The sender's process incarnation; its disk epoch in each group |
| `Receipt` | That incarnation; a token of 128 random bits, which the **holder** draws |
| `RedeemRequest` | The token; the new process's incarnation |
| `RedeemReply` | That incarnation; whether it is granted |

| Location | Fields |
|---|---|
| A new, last frame of the member's log | The token; the holder's node and generation; the oldest needed segment, as in a mark |
| The holder's process, one record per peer, **never on disk** | The token; the request's incarnation and epochs; the incarnation that redeemed it, or 0 |

**Stop.** Only a stop that announces a reboot takes a receipt. The unit's `ExecStop` can announce it when `systemctl is-system-running` prints `stopping`.

1. While it drains, the node asks one responsive peer, if possible of another zone. Without a token after 1 s it stops as today.
2. It stops its replicas, and writes their states, with any epochs that `SaveDiskEpochs` has kept outside the log.
3. It revokes its mark. Then it syncs the frame, saves no mark for it, and writes nothing more.

**Holder.** A request from another incarnation replaces the record with a new token; a repeat gets the same one. The holder deletes the record when it
hears of a later epoch of that member in any group, before it sends a report. It grants a matching token to the first incarnation that asks, and repeats the grant only to that one.
It need not be verified itself.

**Start.** The start is unproven, as today. If the log is undamaged, has its needed segments and ends with the frame, the process remembers the token and which replicas were verified.

1. Those replicas stay unverified, and answer requests for reports. They **take no new epoch**, so `startRecovery` must not run yet.
2. A grant for this incarnation makes them verified in their stored epochs, as a mark does. It raises no recovery term, and the checks of `admitMessage` and `admitVote` apply.
3. A replica discards the receipt and starts an ordinary recovery at a refusal, at a later epoch of its own, or at `recover-quorum`. After 1 s it also does so
   once it sees a leader, or all members that are not given up. A silent holder alone is no reason, since it may return.

A checkout sends and stores nothing more. The frame and the messages need a new cluster version.

| Case | Serves |
|---|---|
| One or two planned reboots during a zone outage, or a zone's planned reboot beside a dead member | Yes, while the holder's process runs and is reachable |
| The holder has restarted, or its zone fails during the reboot | No; as today |
| A crash, a kernel panic or a power failure | No; as today |
| A planned stop of all machines beside a dead one | No, because no memory survives |

Of the 1,024 assignments of verified, silent, rebooted and rebooted with a receipt at one fixed holder, 298 serve today. Receipts add 70 and remove none.
The one cost is a reboot that is announced and then does not happen: that start needs the holder or a recovery, where the mark would have sufficed.

## The model

[`internal/testing/rebootmodel`](../../../internal/testing/rebootmodel/doc.go) searches breadth-first, with five members, any partition, any number of writes,
and two old disks at a time. The real `recovery.Evaluate` judges each round of reports. A *fault* is a crash, a reboot, an exclusion, or a disk copy with its later restore.
`go test ./internal/testing/rebootmodel -v -faults N` sets their bound; the default is 3. Each search below was exhaustive, and found no lost write.

| Rules | States with 3 faults | 4 | 5 |
|---|---|---|---|
| Today's | 14,270 | 233,332 | 3,519,784 |
| Exclusions | 26,838 | 532,367 | 9,897,833 |
| Receipts | 39,283 | 1,024,498 | 25,293,617 |

It detects 16 planted defects. In the shortest counterexamples below, A is the member, B its holder, and *the loss* is: ABC commit, A returns to its copy, and ADE commit.

| Defect | Faults | Counterexample |
|---|---|---|
| `SilentMemberGivenUp`; `ThirdOldDisk` | 2; 3 | All holders of a write are old or given up |
| `VoteBelowTarget` | 1 | A recovers from reports, and votes for D |
| `LocalReceipt`, `ReusableReceipt`, `SeveralHolders` | 2 | A redeems; in the loss it redeems again, alone, at B or at C |
| `ReplayedRequest`, `ReplayedGrant` | 2 | The same, through a duplicated message |
| `KeptMark` | 2 | A restarts by its mark and leaves the token unused; in the loss it redeems |
| `UnverifiedIssuer` | 2 | An old disk takes a receipt |
| `NewEpochAtRedemption`, `UncheckedEpochs` | 2 | A recovers by a fence of CDE, unknown to B; in the loss it redeems, and D and E admit it |
| `UncheckedToken` | 3 | A's copy is from an earlier planned stop than B's token |
| `DurableToken` | 3 | B returns to a copy too, which has the used token |
| `TokenOutlivesRecovery` | 4 | A recovers from reports, and CDE store its epoch. A and C return to copies from their planned stops, redeem, and commit with B |
| `ExcludedMemberStoresEpoch` | 4 | See below |

**Not modelled:** terms and forgotten votes, unacknowledged entries, elections and report rounds that overlap a fault, corrupt and empty disks, several groups on one log,
the comparison between groups, and receipts together with given-up members or with a replaced machine that returns with its mark.
The last needs care: a disk can store a peer's epoch, return to its copy from the stop, and still redeem. The implementation needs the simulator's random disk histories, with these defects as failpoints.

## Wrong guesses

- The proposal was a receipt at **every** orderly stop, which would lose nothing. A restart that its mark proves tells no holder, so the token stays valid
  for a disk that then moves on. Making it ask would stop restarts that serve today. A stop has to choose between the mark and the receipt.
- It was also to be stored at several verified peers. One holder's grant is then unknown to the others, and a stored token returns with an old disk.
  Two durable holders that must both grant might serve a planned stop of all machines. The shortest suspected counterexample has six faults, beyond this search.
- A grant seemed to prove that the disk is the latest. The member may have recovered and served without the holder, so only the unchanged epoch keeps that disk out.
- Exclusions by the product's rules seemed safe, and were with three faults. With four: C and D are given up. C recovers from reports; A, B and D store its epoch, and E, whose log is stalled, does not.
  ABC commit. A and B return to old disks, E reboots, and C and D are silent. All three still have C and D as given up, and continue without the write.
  The model's exclusions therefore do not count a given-up member among the three that store an epoch. **The product counted one whose own recovery had begun**, and the simulator
  reproduced this after a `recover-quorum` for two members. The peers' comparison then refused the group, which should have waited and healed.
  That disproves a claim of [recover-quorum](recover-quorum.md), that one report always shows a member's return. That entry has [the fix](recover-quorum.md#a-return-beside-a-full-disk).
