# Planted bugs are failpoints, and log commands have one registry

**Problem.** The simulator's 17 planted bugs were regular expressions over production files, compiled through an overlay.
Moving or renaming code broke them, and each needed its own test binary. Log command types were declared in eight files
of four packages, where nothing detected a collision. Both would have failed under a restructuring of those packages.

| Option | Result |
|---|---|
| Keep the patterns, and adapt them | Every restructuring pays again. |
| `failpoint.IsEnabled(name)`, inlined to `false` | Free only after inlining, so it counts against its callers' inlining budget. Not built. |
| A constant for each bug, in a tagged and an untagged file | Two lists to keep equal. Not built. |
| **One constant, `Active`, that is a variable under the tag** | Chosen. `Active == X` is a constant expression, so the release binary has none of the bugs' symbols. |

An environment variable selects the bug, because the scenarios are in several packages with different flags.

Two bugs needed code of their own. "Recovery by key" keeps its table of attempts in `coordinator/failpoint.go`. "Release on
a timer" had its own log command; it now lets the command for refused prepares drop accepted ones too. With that command's
interval of 1 s, the first detection was at seed 648 of at most 4,000, which is too close. With 200 ms it was at seed 43.

`scripts/trace-digests.sh` printed equal digests for 200 seeds before and after. The digest already hashed only times, routes and payloads.

## The registry

`model/command` has each type's name, kinds of group, first cluster version and retirement. A golden file pins the numbers,
and the simulator fails if a leader commits a type that is unregistered or retired. Two commands were message types by
accident, so deleting an earlier message type would have renumbered them on disk. The retired one is now a literal; the
first attempt copied it as 8 instead of 7. `StreamBatch` must stay equal to its message, and the golden file guards that.
