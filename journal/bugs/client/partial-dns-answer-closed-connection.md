# A partial DNS failure closed the Go client's working connections

**Found by** an independent tester of [the periodic lookups](client-kept-old-address-of-name.md) (a model), which had caused it.

**Symptom.** An endpoint's name had A and AAAA records, and only the A query got SERVFAIL. With `DisableRouting` and no IPv6 route, every checkout failed while that lasted.

**Cause.** A resolver then returns the other family's addresses without an error, so the connection's address seemed to have left the name.

**Fix.** If the answer has no address of a connection's family, the client looks up that family alone. It keeps the connection if that lookup fails for another reason than absence.

**Test.** `TestConnectionOutlastsFailedQueryOfItsAddressFamily`.

**Cost.** One more lookup after such an answer.

**Remaining.** A resolver that answers a failed query from a wildcard search domain reports another address as a success, and the client follows it. A name with a final dot is not searched.
Another independent tester (a model) found that the cgo resolver reports a failed AAAA query like an absent record, so an IPv6 connection still closes.
The periodic lookups stay, because the wrong answers that they prevent are worse. Closing only after a connection to the new address works was not tried. `TestClientLeavesConnectionForUnreachableAddressAsExpected` is an expected failure.
