# Answers to probes, or a slow link, shed checkouts (N145, U53)

**Found by** independent testers (models). Through HAProxy, a 2 s stall of the payment database gave 1,648 of 2,000 checkouts 429, at 1,000/s. A gateway whose delay rose to 800 ms shed for 13 s.

**Cause.** A gateway takes 250 ms of nothing but late answers for a starved leader. It counted every answer without a pending call below the last abandoned ID, and so the answers to the proxy's cancelled
readiness checks. And a link's delay looked the same as a queue's.

**Fix.** The gateway remembers its abandoned writes, and counts only the first answer to each. Those count only while their latency is 50 ms above the lowest of the period, or once one has expired:
a link delays all writes equally, and a queue grows.

**Rejected.** Answering only one copy of a probe: that answer is late too. A flag of saturation in the responses: it needs a new protocol version.

**Tests.** `TestLateAnswersToProbesShedNoCheckoutOfStall`, `TestLinkThatBecomesSlowShedsNothing`. `TestTimeoutsLimitGatewayOnlyWithLateAnswers` required shedding at a constant latency of 700 ms, which is U53. Its latency now grows.

**Cost.** A few MiB per gateway after many timeouts. A link whose delay varies needed [another fix](varying-link-delay-shed-checkouts.md).
