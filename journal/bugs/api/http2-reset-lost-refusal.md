# curl and Java lost the refusal of an HTTP/2 upload

**Found by** an independent tester (a model), with [its HTTP/1.1 variant](early-refusal-lost-to-reset.md). curl 7.88 reported a stream error instead of 401 or 413, and Java 17 timed out.

**Cause.** The node followed its refusal with `RST_STREAM`, as RFC 9113 allows, and those clients then drop the response. It also reset an upload that ended early after a refusal.

**Fix.** It discards the rest for up to 60 s and 64 MiB, and accepts an early end. All of 80 uploads by curl and 8 by Java then got their status.

The first fix kept the reset for `Expect: 100-continue`, where an independent tester (a model) saw curl lose 25 of 25 refusals.

**Tests.** `TestRefusedUploadIsResetOnlyAtItsTimeout`, `TestRefusedExpectationIsResetOnlyAtItsTimeout`, `TestRefusedUploadIsResetAtItsSizeLimit`, and three exchanges of
`TestFramesDoNotDependOnHowInputIsSplit`, of which two used to expect the reset.

**Cost.** The node reads a whole refused upload from a client that does not stop it. The Go client does.
