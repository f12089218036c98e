# Simulation

**Problem.** The protocol had never run, and its disk recovery and reads deviate from the usual Raft mechanisms. Tests with
real processes reach few interleavings and cannot replay one. `docs/internals/simulation.md` describes the result.

## Bugs found

| # | Effect | Cause | Fix | Found by |
|---|---|---|---|---|
| 1 | A committed entry is lost | Recovery reports were collected over an unbounded time. Each of an entry's three holders could report while it was the damaged one, with never more than two damaged at once. | Two consecutive rounds of reports from the same four processes. It costs one round trip. | Reading, then a scenario |
| 2 | A committed entry is lost | A rolled-back candidate campaigned twice in one term, and counted a delayed vote for the first campaign from a voter that had lost its disk too. | A vote repeats an ID of the candidate's process and term. | Reading, then a scenario |
| 3 | A list of charges is not linearizable | Coordinator recovery delivered decisions by attempt ID. A sold-out hint makes that differ from the commit order, and a waiting read ran between two decisions. | Participants list and checkpoint reservations in the order of their prepares. | Reading, then a scenario |
| 4 | A healthy majority elects no leader | Each pre-vote of a member that sends but does not receive postponed the others' campaigns. | Only one pre-vote postpones a campaign. | 6 of 100,000 seeds |
| 5 | A group stays unavailable | A leader's replica that blocked with no entry in flight had no backlog, so the stall check never fired. | The host probes its replica every 200 ms. | 40 of 2,321 seeds |
| 6 | A message storm for 2 s | An acknowledgement from before the fence arrived after it. Raft answered every rejection with the same append, and each heartbeat started another such loop. | The leader resets the progress at the first contradicting rejection. | 1 of 3,000 seeds |
| 7 | Two decisions for one key, and a panic | With decisions held, a cancelled transaction that was parked or retrying started another attempt. | The cancel marks it as decided at once. | 1 of 5,000 seeds |
| 8 | An order and its charge differ in `created_at` | Releasing a hold moved the field that both started the timeout and dated the order. | Separate fields. | 5 of 43 seeds |

Bugs 7 and 8 need fault injection to be enabled. Bugs 1 to 7 each have a scenario.

**Random search did not find the three worst bugs.** They need five or more specific steps, and tens of thousands of seeds
passed with them in place. They came from trying to prove each mechanism correct and scripting the step at which the proof
failed. A clean range is therefore weak evidence about recovery with two damaged disks.

## Design choices

| Question | Rejected | Chosen |
|---|---|---|
| How to check retried writes | One porcupine operation per call. Calls with an unknown result stay open, and the search is exponential in them. | One operation per key, from its first call to the first response of any kind that shows it. The other responses are compared with the stored outcome directly. |
| How to check visibility across objects | One model of the whole database, which is more than the guarantees promise. | A read that shows an effect lowers that effect's return time in every object. |
| How to compare replicas at every index | Hashing the store after each entry, which is linear in its size. | A running sum of row hashes, with the metadata. |
| When to inject faults | Steady load with faults at random times. Most simulated time is then idle heartbeats or redundant traffic. | Rounds: a burst of requests, with faults within one commit time of it. |
| How to plant bugs | Switches in production code. | Source mutations through `go test -overlay`. |

## What the planted bugs taught

The number is the first seed that detected the bug, so it only shows the order of magnitude.

| Planted bug | Before | Change | After |
|---|---|---|---|
| A floor from two reports | 40 | Check the log at verification, instead of waiting for a lost commit | 9 |
| An unconfirmed read at a coordinator | 85 to 2,197 | A fault that pauses only the leader's Raft host and then reads there | 10 or less |
| Recovery by key | 1,112 | A scenario. The stream resolves old attempts before it sends new prepares, so the bug needs a key that commits with another body and other participants. | at once |
| Commits out of customer order | none in 4,000 | A scenario | at once |

Without fencing, no wrong answer was observed: a deposed coordinator's late prepare is never decided, so it shows as a
reservation that stays in doubt.

## A wrong guess in the fault model

Two seeds waited for `trust-disk` with three empty disks, of which one or two had never joined because faults interrupted
the founding. No peer can tell such a disk from an emptied one, so waiting is correct. The simulator now counts a replica as
damaged until its first verification. This is the only failure that changed the simulator and not the system.

## One seed in 262,000

Seed 8084945 made no progress. A follower had installed snapshot 18 from a deposed leader, so Raft ignored the message and kept its old log. The next
leader's checkpoint was 12. The follower discarded each copy of it without telling Raft, and with two members down the leader could not commit, so its
checkpoint never advanced. The follower now acknowledges a snapshot that its checkpoint covers. Acknowledging its own checkpoint instead was rejected:
that would claim an index that the sender has not offered.

## Two stalls in seeds 1,000,000 to 1,099,999

At d14c9ce no seed gave a wrong answer, and two did not settle within 20 s of healing.

- **1041638.** A stream has about 13 unanswered batches. The simulated network reorders each resent burst, the participant refuses every batch after the first gap,
  and the next resend waits for a long timeout, so the stream advances by a few batches at a time. The release resent after 20 ms.
  The limit of one resend per round trip was meant for repeated reports of one gap, but also hid later gaps. A later gap now causes a resend at once.
- **1065800.** Two empty disks and a third that reports damage make two groups wait for `trust-disk`. The schedule was within the fault model.
  A byte had been corrupted 1.5 s earlier, and the replica had recovered. The file was then recycled, and the byte turned obsolete frame 14 into "frame 49",
  which counted as evidence of lost writes. Requiring a valid checksum of such evidence was rejected: the chain passes through the damaged frame, so real losses
  would be missed. A frame is now disregarded only if its checksum proves that it follows an obsolete one.

Both seeds pass at d14c9ce with these two patches.

## Seed 2041214

One of 100,000 seeds ended with a group that waited for `trust-disk` with only two damaged disks. After a corrupt frame, the search for later frames bounded their sequence
numbers by their offset in their own file, which is too low in the next segment. The log continued at 28 although frame 40 existed, and its next start took that frame for a lost write.
A wider bound alone took payload for a header in one of 200 crash tests, so a frame beyond the old bound must continue its predecessor's checksum.

## The fourth release's seeds

Each batch was of new seeds, from all eight random tests. The last one took about 350 core-minutes.

| Code | Seeds | Failures |
|---|--:|---|
| 7cddca29 | 14,900 | None |
| ae48230c | 100,000 | [A divergence](../../bugs/recovery/repeated-term-before-its-id.md), which is fixed |
| Two partial fixes of it | 17,000, and unfinished ranges | [An error of the test](random-disk-histories.md) |
| 9dd9ecb9 | 100,000 | Two waits that stay open: [a lost target](../../bugs/recovery/lost-target-after-stall.md), and [three lost stores](../../bugs/recovery/detached-log-beyond-other-logs.md) |

The last batch had 58,000 seeds of `TestSeedRange`, 30,000 of disk histories and rollbacks, 5,000 with mixed versions, 4,000 with moving leaders and 3,000 with resizes.
Both of its failures also occur on ae48230c. Each large batch found something new, so a further one probably would.
