# Silent groups took all leader queries

**Found by** an independent tester of large clusters (a model).

**Symptom.** While a replica set with nine or more inventory groups was down, order groups never found the new leader of a healthy inventory group.

**Cause.** All groups share one budget of queries, and a coordinator asks in a fixed order, so the first silent groups spent all of it.

**Fix.** Groups wait for the budget in a queue. One that has not been asked for within a second leaves it without a query.

**Test.** `TestSilentGroupsDoNotStarveQueriesOfLaterGroups`, in which the old code reached 24 of 60 groups.

**Cost.** None in messages: the budget is the same. A query waits 30 ms for each silent group before it.
