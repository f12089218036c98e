# An idle Go client stayed at a name's old address

**Found by** an independent tester of [the fix for moved names](client-kept-old-address-of-name.md) (a model).

**Symptom.** An idle client's next read went to the old cluster. Connections to nodes whose names had moved stayed too, and would answer each routed call with 421.

**Cause.** That fix resolved only the endpoints, and only during calls.

**Fix.** A timer resolves each endpoint's name every 5 s while it has a connection, and the name of each node that has answered 421.

**Test.** `TestIdleClientClosesConnectionsToOldAddresses`.

**Cost.** An idle client makes those lookups too.
