# An independent check of the promises

**Problem.** The authors of the code also wrote its checkers. A model that had written neither read the safety-related changes, and ran
a separate recorder that uses only the public API: `net/http` over both HTTP versions, and the Go client in four configurations.

| Promise | What the record must show |
|---|---|
| Durability | Each acknowledged write exists at the end, also without zone a or b. |
| At most once | Every answer for a key is identical, and a cancellation agrees with it. No order, refund or authorization repeats. |
| Atomicity | An order that was reported, read or published has its charge in every later read. |
| Linearizable reads | Stocks, balances and lookups lie within the bounds of the overlapping writes. Lists lack nothing that was seen earlier. |
| No overselling or false decline | Quantities are conserved and not negative, purchase limits hold, and each decline had a possible cause. |
| `PATCH` | A version has one successor, and a patch that the client calls refused is never visible. |
| Event feed | Each event appears once, in its customer's order, with the same ID after a restore. |
| Backup, restore and migration | The same, for the writes acknowledged before the backup or the upgrade. |

**Result.** Eight runs on the final code had 201 faults, 2.68 million writes, 142,000 checked reads, 91 backups, 16 restores and two upgrades,
and no violation. One unrecorded checkout, planted earlier, caused eight kinds of violation. All nodes shared one machine, without power loss or TLS for clients.

Logged accounts, cached purchase counts, AIO and busy leaders need large stores or other machines. One run forced them on through a build overlay.

**What reading found, and the recorder could not.**

| Fault | Fix |
|---|---|
| A disk from an abandoned history could be elected, after a fence or after reports. | See `rollback-detection.md`. Random faults never create two histories. |
| Before Linux 5.6, `io_uring_setup` succeeds although the ring cannot write. | The log checks the ring's features, and otherwise uses AIO. |
| A malformed HTTP/2 request got 429 during shedding. | It is reset, as RFC 9113 8.1.1 requires. |
| A shorter backlog let the slow participant's test accept one whole resend. | It requires that the oldest batch is sent once. |
