# `trace-report` misaligned a generator's clock (`trace-clock-offset`)

- **Found by** a developer (a model), in traces of a generator on its own machine: one of the client's two phases was negative.
- **Cause:** two machines' clocks are aligned by their fastest hops, and a path ended with the checkout's last response. A node can answer one attempt after the client has completed with another. That hop is negative, and half of it became the error of every path.
- **Fix:** a checkout with several responses does not align the clocks by its last hop. Once they are aligned, its path takes the latest response that precedes the completion.
- **Test:** `TestLateResponseKeepsGeneratorClockAligned`, with synthetic events. It was the expected failure.
