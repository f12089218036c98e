# A reset replaced the refusal of a large upload

**Found by** an independent tester (a model). A client that sends its whole body before it reads got a broken pipe instead of 401, 413 or 429.

**Causes.** The node discarded input for only 5 s, however much was still arriving. It also closed all but four waiting uploads per event loop.

**Fix.** It discards while input arrives, for up to the 60 s of any large body. Uploads are closed only beyond 32 MiB of unread input per loop, which is the memory that the rule protects.

**Cost.** That much kernel memory, and a longer wait for the refusal during a flood.

**Test.** `TestRefusedUploadsCanFinishBeforeReadingTheRefusal`.

HTTP/2 has [its own fix](http2-reset-lost-refusal.md).
