# A lost request waited for its timer after its leader had returned

**Found by** `TestFailoverKeepsLatency`, in 1 of 3,000 seeds: 431 ms against a limit of 400.

**Cause.** The first guess was that a leader whose input is cut is suspected late. But that leader was never replaced: its cut ended after 208 ms. Only a new leader
made a gateway resend at once, so the request waited for 190 ms after the node had answered others again.

**Fix.** A request that was resent while its leader's node answered nothing is overdue as soon as that node answers. The limit of eight probes per sweep still applies.

**Test.** `TestLostCallIsResentWhenItsLeaderEndsSilence`.

**Cost.** At most one more copy of a request per silence of 100 ms.

**Limit.** One of 3,000 seeds takes 401 ms (`TestRareFailoverIsSlowAsExpected`). It loses both leaders. Their detection takes the usual 218 ms; the payment election
then takes 93 ms, and the stream's opening and the checkout 90 ms. No timer of the gateway is involved, and a shorter detection would replace healthy leaders more often.
