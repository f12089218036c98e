# `status --wait` passed while a gateway reached no peer

**Found by** an independent tester of the repair and status fixes (a model). The command exited with 0 while a gateway answered every request with 503, so a
rolling restart that waited for it could take out all gateways.

**Cause.** It used only one leader's probes, and a gateway has no replica whose state could show a cut.

**Fix.** It also uses the probes of each gateway whose API answers.

**Test.** `TestStatusFailsWhileGatewayIsCutOff` fails without the fix. **Cost.** One more request per gateway, one after another.
