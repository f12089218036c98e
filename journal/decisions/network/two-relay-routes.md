# Leaders that reached only their own database stopped all checkouts

**Found by** an independent tester of the network (a model).

**Symptom.** One zone lost its routes between the databases. Its two leaders kept healthy quorums, kept leading, and could not reach each other.

**Cause.** A route had at most one relay, and this one needs a member of each replica set.

**Fix.** Once every single relay has been tried, each repair also probes one link between the two sets. The origin names both relays in the frame, so
routes cannot loop, and the answer takes the same path back.

**Rejected.** A leader that yields when it cannot reach the other database cannot tell its own cut from that database's outage, and would pass the
leadership around for as long as the outage lasts. A relay that uses its own relay needs no new field, but a probe and its reply can then take different paths, so a reply proves nothing.

**Test.** `TestTwoRelaysJoinNodesThatReachOnlyTheirOwnReplicaSets`.

**Cost.** The frame header grows by 2 bytes, in peer protocol version 6. A silent node of another set gets a fourth probe per repair.
