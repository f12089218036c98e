# A leader with a backlog stopped reading its clients' sockets

**Found by** a developer (a model), in counters of every 200 ms during `scenario retries`.

**Symptom.** The leader answered calls for a second, and read no client socket in that time. Clients saw silence and moved to its followers, and everything that it read afterwards had already timed out.

**Cause.** The shared thread reads client sockets between [rounds](../../decisions/performance/rounds.md), and waited until no loop had a round in progress. A full batch starts its round before
the previous one has ended, so a leader with a backlog always had one. The load simulator has the same rule, but its reads were usually full, which bypasses the wait.

**Fix.** Input waits for the rounds that were in progress after the last read, and otherwise for at most 12 ms. In single runs on a shared host, timely commits rose from 13 to 69% with this change alone;
other runs with it gave 17 to 35%, for [further causes](../../decisions/overload/control-loop.md).

**Test.** `TestOverlappingRoundsDoNotStarveClientInput`.
