# `net/http` got `ENHANCE_YOUR_CALM` for ordinary requests

**Found by** independent testers of the HTTP server and of the operator's tools (models), while reading the feed and while uploads were refused.

**Cause.** The flood limit allowed two `WINDOW_UPDATE` frames per `DATA` frame, where `net/http` sends eight. It allowed nothing for content in transit to a stream that the node had reset.

**Fix.** Both allowances are in bytes: the window that responses have used, and one stream window per reset. The client may divide them into any number of frames.

**Tests.** `TestSmallWindowUpdatesForResponsesAreNoFlood`, `TestContentInTransitForRefusedUploadsIsNoFlood`.

**Cost.** A flood is recognized up to one stream window per reset later.
