# A link that refuses connections was never relayed

**Found by** independent testers of the network and of recovery (models).

**Symptom.** A firewall rule that answers one link with TCP resets stopped all checkouts, while the same link with dropped packets was relayed.

**Cause.** A refused connect counted as proof that the peer's process had ended, and suppressed the search for a relay. Each redial renewed it.

**Fix.** A refusal still speeds up a failover, but no longer ends the search. Only a handshake in progress postpones it, for the first 2 s of a wait.

**Test.** `TestRelayBypassesFirewallOrProxyThatAnswersConnects`.

**Wrong guess.** A proxy that accepts connections for an unreachable peer was expected to suppress the relay too. That subtest passed before the fix, after 2 s.

**Cost.** A dead process is now probed through other nodes for as long as it gets messages, like a dead machine, within the same budget of repairs.
