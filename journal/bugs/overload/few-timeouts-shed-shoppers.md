# Sixteen shoppers got 429 on a starved host

**Found by** a developer (a model) who ran `TestHAProxyHidesFailuresFromShoppers` on two cores beside six busy loops. One of four runs had 429s after a zone was killed.

**Cause.** By elimination, since no leader sheds so short a queue: the proxy gave up an attempt after over 400 ms while another answer came late.
A gateway took that for an overload however few calls it had, limited itself to about 16, and refused the next request.

**Fix.** That evidence counts only from about 64 pending checkouts on. A limit that is already in force falls as before.

**Cost.** An overload that is spread over so many gateways that each has fewer is limited only by the leaders' own 429s.

**Test.** `TestTimeoutsLimitGatewayOnlyWithLateAnswers`.
