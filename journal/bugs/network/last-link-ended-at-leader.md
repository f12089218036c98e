# Checkouts stopped if the last link between the databases ended at a leader

**Found by** an independent tester of [the previous fix](route-needed-three-relays.md) (a model), in 7 of about 70 random partitions with one link between the sets.

**Symptom.** With the links o1-o3-o4-p1 and the leaders o1 and p1, no checkout committed in 30 s, although the longer o1-o3-o4-p5-p1 worked.

**Cause.** That route names only o4 as a relay, and only the hops of routes with two relays were tunneled.

**Fix.** A route with one relay that joins two replica sets also tunnels its hop within a set. Routes within a set are unchanged, because snapshots
need direct hops. The outer frame is still never wrapped again.

**Test.** `TestOneRelayRouteUsesRelayWithinReplicaSet`.

**Cost.** In a cut between two zones, such a route can answer its probe first. It then adds a hop within a zone until it fails or the direct link returns.
