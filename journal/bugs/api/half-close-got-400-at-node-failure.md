# A half-closed client got 400 from HAProxy for a checkout that committed

**Found by** an independent tester of the clients (a model).

**Symptom.** While order leaders were killed, 6 of 42,106 checkouts whose clients had closed their sending side got 400. Four of them committed.

**Cause.** When both sides have closed, HAProxy blames the client, also without `abortonclose`. [The first fix](proxy-refuses-committed-writes.md) turned that 400 into 503 only in backends with the option.

**Fix.** Every backend does so, through its defaults. The tester's script then got no 400 in 50,625 checkouts, and 159 times 503.

**Test.** `TestHalfCloseIsNoRefusalIfRouterCloses`. A first version reset the node's connections, and passed without the fix; the test now replaces the router.

**Cost.** None measured.
