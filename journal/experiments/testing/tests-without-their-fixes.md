# Tests without their fixes

Nobody had seen these tests fail. A model undid each fix or a part of it, with `go test -overlay` or by an edit of the TypeScript source, and ran the tests once.
Of 32 such changes, the tests caught 24, and new ones catch 6 more.

| Fix | What was undone | Result |
|---|---|---|
| The prefault's pause (U30) | The idle time that a quiet node needs | `TestPrefaultPausesOnSaturatedCoresWithoutEntries` fails. |
| | The prefault's use of that meter | **Not caught.** `prefaultMemory` reads the machine's idle time, which no test can set. |
| `MaxConnections` | The room for first connections | `TestBusyHostsLeaveRoomForFirstConnections` fails. |
| | The dial's use of that limit | **Passed.** The new `TestDialsLeaveRoomForFirstConnections` fails. |
| HAProxy's section names | The distinct name | `TestOptionsGiveValidConfigurationOrClearError` fails. |
| The inherited service time (8a2c1651) | Its export | `TestTargetInheritsEarliestFirstServiceTime` fails. |
| Salvage after a resize | The acceptance of different resizes | `TestHistoriesWithDifferentResizesNeedChoice` fails. |
| | The other history's new group IDs | **Passed,** also on real disks. The new `TestResizedGroupOfOtherHistoryGetsUnusedID` fails. It checks the IDs, and no salvaged row. |
| | The gap of terms before a successor's backup | `TestBackupOfSuccessorIsRecentOnlyWithoutRecovery` fails. |
| The patch (b7e17ca2) | The second copy | `TestPatchAtPausedNodeIsAlsoSentToAnother` fails. |
| (88e40116) | The stay at a former leader | `TestPatchKeepsResponseOfFormerLeader` fails. |
| | That a former leader which answers stays healthy | **Not caught.** The next probe restores its health, so a test with servers would depend on timing. |
| (a62573a0) | The departure from a silent one | `TestPatchKeepsResponseOfFormerLeader` fails. |
| The read's timeout (8e35ca5e) | Its growth | `TestReadTimeoutDoublesAfterEachTimeout` and `TestReadTimeoutGrowsOnlyOnceAndAtSameNode` fail. |
| | Its bound; its restriction to one node | The latter fails for each. |
| The consumer's ledger | The repeated capture (4e6812ad); the load of the file | `TestRepeatedOrderSendsCaptureThatWasOnlyReserved` fails for each. |
| | One capture per authorization; the limit of refunds | `TestOrderThatRepeatsLostOneMovesNoMoreMoney` fails for each. |
| | The removal of a torn line | `TestCapturesShareOneFileThatOutlastsTornWrite` fails. |
| | The stop at an unknown type | `TestUnknownTypeStopsConsumer` fails. |
| | That a refund's key is no capture's | **Passed.** The new `TestRepeatedOrderSendsNoCaptureWithKeyOfRefund` fails. |
| | The stored amount of a repeated refund | **Passed.** The new `TestRepeatedRefundKeepsItsAmount` fails. |
| `import` (971a4e2d) | `NULL` and flags in a currency column | `TestColumnOfCurrencyNamesOrNumbersHasOneValue` fails. |
| | A sale that ends today, in two ways | `TestSaleThatHasNotEndedIsRefused` fails for each. |
| | A separator within a quoted heading | `TestStrayQuoteDoesNotMergeRows` fails. |
| The TypeScript client | The empty lookup (971a4e2d) | "an empty lookup sends no request" fails. |
| | The body before its headers | "a body is kept whose first chunk is emitted before the headers" fails. |
| The filter of peers | The router's use of it, for output and for input | **[Had no test](review-of-metadata-and-gateway-fixes.md).** The new `TestRouterExchangesMessagesOnlyWithAdmittedPeers` fails for each. |

For the prefault, `MaxConnections` and the filter, a test called a helper directly, and nothing checked the helper's caller.
