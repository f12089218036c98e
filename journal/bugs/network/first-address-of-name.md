# The Go client tried only a name's first address

**Found by** an independent tester of the clients (a model).

**Symptom.** With one address per zone and the first zone lost, a new client never connected. curl did.

**Cause.** The dial timeout cancelled the whole dial while it waited for the first address, and every dial started there.

**Fix.** The client resolves the name, gives each address a dial timeout, and tries failed ones last. A deadline for `net.Dialer` would not do:
it gives each address at least 2 s, includes the resolution, and forgets failures.

**Test.** `TestClientTriesTheNextAddressOfAName`.

**Cost.** IPv4 and IPv6 are no longer raced, so a silent IPv6 address delays the first connection by 1 s instead of 300 ms.
