# An expected failure fails when its bug is gone

**Problem.** Five Python scripts and most of 30 Go tests logged "the bug did not show" and passed. A test that had lost its trigger looked like one that worked.
Running them all with `-v` found four that had:

| Test | Cause |
|---|---|
| A detached log of a new term: 18 of 60 seeds, and none of the default three | Idle order logs now get an entry every 500 ms, which the script took for the next term's first. With a restart between two such entries: 30 of 30. |
| Adjacent lost sstables | A payment checkpoint now writes two files, so "the second file" was part of the first checkpoint. The port first repeated that mistake. |
| A rare slow failover (1 seed of 3,000), sudden saturation (2 of 120) | Any change of a message moves them to other seeds. No new seeds were searched. |

**Options.**

- *Every expected failure must fail.* A race in real time would make CI flaky, and a rare seed would need a search of minutes after each change.
- *Repeat a race until it shows.* The proxy's crash needs about 100 reloads, and nothing bounds the number on another machine.
- **Two declared kinds, chosen.** `knownissue.ExpectFailure` fails a `Deterministic` test without its symptom. `DependsOnTiming` must name the outcomes
  that the test asserts either way, and every other result fails it.

The scripts are now Go tests whose controls run in CI, which those of the scripts never did. CI needs no Python.

**Remaining weakness.** A test that depends on timing can still lose its trigger unnoticed. `go test -v -run AsExpected ./...` prints "did not occur" for each miss.
