# With HAProxy 3.0, a checkout was declined after its client had left

**Found by** an independent tester of the clients (a model), with Debian 13's HAProxy 3.0.11.

**Symptom.** Clients abandoned 18 checkouts while the last unit was reserved. It was sold 2 s later, and 3 to 6 of their keys stored `out_of_stock`. Versions 2.6.12 and 3.2.26 stored nothing.

**Cause.** In the tester's packet capture, 3.0.11 sent no RST_STREAM when the second of three attempts timed out on a reused connection. It did for the first and the last. That copy then waited at its node for 5 s.

**Fix.** From version 2.7 to 3.1, a round has two attempts. The other versions in that range were not tested. In alternating runs with 3.0.11, 5 and 6 keys had an outcome before, and none in three runs after.

**Cost.** With those versions a request reaches its second round after 500 ms instead of 750. With `--single-hop` it fails after two attempts.

**Test.** `TestHAProxy3MakesOnlyFirstAndLastAttempt` applies that setting to the installed version. Four attempts to show the missing reset itself, with Go's HTTP/2 server in place of the nodes, passed without the fix on 3.0.11.
So the trigger is known only from the capture, and only the tester's case with real nodes shows it.
