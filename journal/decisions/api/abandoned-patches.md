# Patches whose client has given up

Superseded by [`PATCH` requires `If-Match`](patch-requires-if-match.md).

**Problem.** A `PATCH price=1` waited 8 s in a paused node's socket, and then overwrote a later price. A patch has no key, so
nothing ordered the two.

| Option | Why not, or why |
|---|---|
| Require `If-Match` | Breaks programs written for the first release. |
| A deadline in wall-clock time | Needs synchronized clocks; a skew of seconds would refuse every request. |
| The receiver estimates each sender's offset from the least delay | It has no baseline for a first message, and a sender's suspended clock would make it refuse for ever. |
| **The sender converts the deadline to the receiver's clock**, which every response reports | The receiver has no state. A wrong offset costs one `Expired` response, which corrects it. |
| **The gateway reads the version, then writes on that condition** | Needs no clock: a delayed write cannot pass a later one. It costs a round trip, and N concurrent patches of one SKU take up to N rounds. |
| **`TCP_INFO` at the HTTP layer** | The kernel knows of the FIN and of the input's age, even after a pause. |

The last three are used. What remains: a write that was already forwarded can apply up to its deadline after the client has
left, if no other patch came first.

**Versions are random,** chosen by the leader for each command. A counter or a log index repeats after a restore. Rows and commands of
the first release get a hash of their attributes, so replicas agree wherever their checkpoints were.

**A mistake.** The version was first appended to the stored SKU, which grew from 41 to 49 bytes. The tests that were run passed,
since the simulator's store accepts any size, but the row cache asserts one size per store: an upgraded replica would have stopped at its first
sale. The version now has 50 bits, in the unused top of the five 54-bit fields.
