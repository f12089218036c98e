# A disconnect did not end a profile or trace

**Found by** an independent tester of the HTTP server (a model): the next profile got 500 for an hour. **Cause:** the handler had no context, and its output no limit.
**Fix:** the request's cancellation ends the context, and the output counts against the memory of list pages. **Test:** `TestProfilesThatAnotherGoroutineWrites`.

**Cost.** A large trace can now be refused for lack of buffer memory.
