# `check` passed wrong rows and a repeated feed

**Found by** an independent tester of the operator's tools (a model).

**Symptom.** Behind a proxy that forged them, `check` accepted orders with other lines or keys, prices that a SKU never had,
one `event_id` for all events, lists of empty pages, and a feed that served every event twice.

**Cause.** The recorder did not decode those members. A list with a cursor was neither followed nor checked. The last read of the feed stopped at the expected count.

**Fix.** Each row's remaining members are recorded and compared with the request that made it. Lists are followed to their end; one of
several pages must show every earlier effect, but is no snapshot. The feed is read one page beyond the expected count. Reading to an
empty page was rejected, since other clients can keep the feed from ever returning one.

**Test.** `TestCheckRejectsForgedResponses`.

**Cost.** Each body is decoded twice, and a history holds one more string per order read.
