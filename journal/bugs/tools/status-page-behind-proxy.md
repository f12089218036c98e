# The status page had no rates through HAProxy

**Found by** an independent tester of the clients (a model): none of 35 polls had rates.

**Cause.** The polls went to the nodes in turn. A rate needs two reports, and a node drops a report after ten intervals.

**Fix.** `/v1/overview` goes to the first ready node, or else the first live one. 34 of 35 polls then had rates.

**Test.** `TestOverviewStaysWithOneNode`.

**Cost.** One node serves all of a proxy's status pages.
