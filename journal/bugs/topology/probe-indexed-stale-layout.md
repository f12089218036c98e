# A restarted gateway panicked when the status page polled it (N148)

**Found by** an independent tester (a model), in 27 of 30 starts after a resize. `/readyz` and `/v1/routing` answered 500 at the same moment.

**Cause.** The gateway actor gets a layout before the API does, and rewrites the group of a call to a successor. The probe then indexed its own, earlier layout with that.

**Fix.** The probe submits a copy of its calls, and describes the groups that it has asked.

**Test.** `TestProbeSurvivesGatewayWithLaterLayout`. **Cost.** None.
