# Above half of the capacity, recovery from a pause takes over 3 s (open)

**Found by** the [runs of connection storms](../../decisions/overload/connection-storms.md#handshakes-yield-to-queued-writes). After a pause of 2 s, two TLS set-ups need 2 to 4 s until 99% of the checkouts are timely. The aim is 3 s.

**Cause.** Both run above half of their capacity. Clients with six attempts keep 3 s of checkouts in progress, and these drain only at the surplus of the capacity, which the handshakes reduce further.
The load simulator has that without any handshake. Ten nodes on two cores commit at most about 55,000/s there:

| Checkouts/s | 15,000 | 20,000 | 24,000 | 28,000 | 32,000 |
|---|--:|--:|--:|--:|--:|
| Seconds until each p99 is under 500 ms | 1 | 3 | 4 | 4 | 5 |

**Attempts.** [Pacing the handshakes](paced-handshakes-outlasted-stall.md) took the ten nodes from over 7 s to 2 to 4 s, and gained the single node nothing. The simulated nodes already shed in the fourth second at 28,000/s. Shedding earlier was not tried, since a stall of 2 s must shed nothing at the standard rate.

**A lead.** With HTTP/1.1 the simulator did not recover within 9 s from 8,000/s on, with four cores. Real nodes do recover at such rates. The difference was not traced.

**Test.** `TestRetriesDelayRecoveryFromPauseAsExpected`.
