# Journal

The reasons behind the design, with the options that failed. An entry describes the code at its time; the [manual](../README.md) describes today's.
A paragraph that starts with "Superseded by" marks an entry whose mechanism has been replaced.

| Directory | Contents |
|---|---|
| [decisions](#decisions) | A design choice, with the numbers of each option |
| [experiments](#experiments) | Measurements and studies |
| [bugs](#bugs) | A bug's cause, its fix and the fixes that failed |

To regenerate this index, run `go test ./internal/testing/doccheck -update`.

## Decisions

### decisions/api

- [Patches whose client has given up](decisions/api/abandoned-patches.md) (superseded)
- [An event loop for HTTP](decisions/api/event-loop.md)
- [Feed partitions, long polling and time filters](decisions/api/feed-partitions-and-long-polling.md)
- [A proxy configuration that hides failures](decisions/api/haproxy.md)
- [The HTTP layer](decisions/api/http-layer.md)
- [HTTP/1.1 and HTTP/2 in the event loops](decisions/api/http-server.md)
- [`PATCH` requires `If-Match`](decisions/api/patch-requires-if-match.md)
- [Readiness and the status page's verdict](decisions/api/readiness.md)
- [A refund has an `event_id` and a `refund_id`](decisions/api/refund-id.md)
- [Storefronts trust a list of current certificates](decisions/api/trust-bundle.md)

### decisions/backup

- [Backup and restore](decisions/backup/backup.md)
- [The feed's order is a section of the backup](decisions/backup/feed-section.md)
- [Immutable backup points](decisions/backup/immutable-points.md)
- [The speed of a restore](decisions/backup/restore-speed.md)
- [A move retires the old cluster](decisions/backup/retiring-the-old-cluster.md)
- [One registry of tables](decisions/backup/table-registry.md)

### decisions/client

- [Reads without goroutines in the client and the generator](decisions/client/asynchronous-reads.md)
- [A batch ends with the context of any of its checkouts](decisions/client/batch-cancellation.md)
- [The Go client: HTTP/2, routing and one retry loop](decisions/client/go-client.md)

### decisions/commit

- [Commit protocol](decisions/commit/commit-protocol.md)
- [The coordinator is five packages, and a kind of write is one specification](decisions/commit/coordinator-packages.md)
- [Followers that apply only commits](decisions/commit/follower-apply.md)
- [A group's timestamps come from a majority of its clocks, and never decrease](decisions/commit/group-time.md)
- [A hold is a committed purchase, and its expiry a release that the leader requests](decisions/commit/holds.md)
- [Scope and lifetime of idempotency keys](decisions/commit/key-scope.md)
- [Logging accounts with their commits](decisions/commit/logged-accounts.md)
- [Explicit decision or parallel commit](decisions/commit/parallel-commit.md)
- [Partial refunds](decisions/commit/partial-refunds.md)
- [The participant is an escrow with the rules of each kind of row](decisions/commit/participant-packages.md)
- [Purchase limits for customers with many orders](decisions/commit/purchase-limits.md)
- [A waiting debit is judged at a read point](decisions/commit/read-points.md)
- [Confirming reads](decisions/commit/reads.md)
- [Reservations instead of locks](decisions/commit/reservations.md)
- [Sales and expiries use bounds on the group's time, and timestamps an estimate](decisions/commit/time-bounds.md)
- [A sale is judged by the attempt's timestamp, at inventory](decisions/commit/timed-sales.md)

### decisions/network

- [Receivers drop duplicated requests and responses](decisions/network/duplicated-requests-and-responses.md)
- [Peer connections in the event loop](decisions/network/transport-event-loop.md)
- [Peer transport](decisions/network/transport.md)
- [Leaders that reached only their own database stopped all checkouts](decisions/network/two-relay-routes.md)

### decisions/overload

- [One admission mechanism](decisions/overload/admission.md)
- [The backlog after a failure at peak](decisions/overload/backlog-after-failure.md)
- [Queues of new connections are bounded by time](decisions/overload/connection-storms.md)
- [One control loop at the gateway](decisions/overload/control-loop.md)
- [Count the work that a request's bytes do not show](decisions/overload/hidden-work.md)
- [Load shedding](decisions/overload/overload.md)

### decisions/performance

- [A new leader's cold files](decisions/performance/cold-files.md)
- [The expiries of all SKUs are reserved in one batch](decisions/performance/expiry-batches.md)
- [What forwarding costs](decisions/performance/forwarding.md)
- [Goodput above the capacity](decisions/performance/goodput-above-capacity.md)
- [Huge pages for the heap's growth, and for the buffers' buckets](decisions/performance/heap-huge-pages.md)
- [Where leaders are at the loss and the return of a zone](decisions/performance/leaders-at-zone-failure.md)
- [Libraries](decisions/performance/libraries.md) (superseded)
- [Rounds that overlap](decisions/performance/overlapping-rounds.md)
- [Batch intervals](decisions/performance/pacing.md)
- [Raft runs between the steps of a long iteration](decisions/performance/raft-between-steps.md)
- [Chunks in blocks of records](decisions/performance/record-chunks.md)
- [The packets of unrouted traffic](decisions/performance/relay-packets.md)
- [Rounds](decisions/performance/rounds.md)
- [Event loops that share a thread](decisions/performance/runtime.md)
- [A decline takes three rounds, with its witness](decisions/performance/sell-out-latency.md)
- [Equal reads share a call](decisions/performance/shared-reads.md)
- [Loops are placed on threads by load](decisions/performance/thread-placement.md)

### decisions/recovery

- [Groups served on rolled-back disks](decisions/recovery/confirmation-before-service.md)
- [A stale mark proved an old disk](decisions/recovery/disk-epochs.md)
- [Empty, old and corrupt disks](decisions/recovery/disk-verification.md)
- [Only `bootstrap` creates groups, and only on disks that it has recorded](decisions/recovery/explicit-bootstrap.md)
- [trust-disk hid a rollback of the other database](decisions/recovery/explicit-consent.md) (superseded)
- [A second look at four wrong answers that had no fix](decisions/recovery/four-remaining-wrong-answers.md)
- [One abandoned disk overwrote four current ones](decisions/recovery/history-chain.md)
- [No group serves after a known loss](decisions/recovery/no-accepted-losses.md)
- [Disks that are known to be old never elect a leader](decisions/recovery/old-copies-are-refused.md)
- [A node's high-water marks have one location per machine](decisions/recovery/one-location-for-marks.md)
- [An operator names the lost members](decisions/recovery/recover-quorum.md)
- [Detecting a rollback of a whole group](decisions/recovery/rollback-detection.md)
- [What counts as evidence in salvage](decisions/recovery/salvage-evidence.md)
- [Salvage offline instead of serving after a loss](decisions/recovery/salvage.md)
- [The wait after a reboot stays; a receipt can end it for planned reboots](decisions/recovery/shutdown-receipt.md)
- [The one-time comparison includes the stock](decisions/recovery/stock-verification.md)
- [Two waits after a reboot that cannot be shortened](decisions/recovery/waits-after-reboot.md)
- [A write is revealed only once other disks have its position](decisions/recovery/witnessed-writes.md)

### decisions/replication

- [The Host cuts its own appends](decisions/replication/catch-up.md)
- [Deferred appends](decisions/replication/deferred-appends.md)
- [Failover](decisions/replication/failover.md)
- [One failure detector and one leadership score](decisions/replication/failure-detector.md)
- [Where leaders run](decisions/replication/leader-placement.md)
- [Recovery and liveness are packages of their own](decisions/replication/recovery-and-liveness-packages.md)

### decisions/storage

- [Pacing of checkpoints](decisions/storage/checkpoint-pacing.md)
- [Every follower applies the log](decisions/storage/followers-apply.md)
- [Storage format version 2](decisions/storage/format-2.md)
- [Storage format version 3](decisions/storage/format-3.md)
- [The heap's room for garbage](decisions/storage/heap-room.md)
- [Huge pages for the stores](decisions/storage/huge-pages.md)
- [Key lookups as orders accumulate](decisions/storage/key-lookups.md)
- [Removing obsolete files in steps](decisions/storage/paced-removal.md)
- [Memory is faulted in before the first peak](decisions/storage/prefaulting.md)
- [Row cache](decisions/storage/row-cache.md)
- [Background writes on a slow disk](decisions/storage/slow-disk.md)
- [Snapshots of large stores](decisions/storage/snapshot-rounds.md)
- [State store](decisions/storage/state-store.md)
- [Repairing damaged stores](decisions/storage/store-repair.md)
- [Write-ahead log](decisions/storage/write-ahead-log.md)

### decisions/testing

- [An expected failure fails when its bug is gone](decisions/testing/expected-failures.md)
- [Planted bugs are failpoints, and log commands have one registry](decisions/testing/failpoints.md)
- [Test the faults that other systems have shipped](decisions/testing/faults-of-other-systems.md)
- [An independent checker in CI, without a tolerance of time (U72)](decisions/testing/independent-checker-in-ci.md)
- [What random disk histories found](decisions/testing/random-disk-histories.md)
- [Simulation](decisions/testing/simulation.md)
- [Injecting slow machines](decisions/testing/slow-machine-faults.md)

### decisions/tools

- [An import that guesses neither encodings nor columns](decisions/tools/import-without-guessing.md)
- [Importing over existing rows](decisions/tools/import.md)
- [The load generator and the audit](decisions/tools/load-generator.md)
- [Gates for a rolling restart, and a reload with a result](decisions/tools/rolling-restart-gates.md)
- [The status page's verdict comes from measured outcomes](decisions/tools/status-page-measures-outcomes.md)

### decisions/topology

- [Who may change a node's groups](decisions/topology/corroborated-groups.md)
- [How the formats of a release stay frozen](decisions/topology/frozen-formats.md)
- [One group per replica set or several](decisions/topology/group-counts.md)
- [A live topology that no checkout needs](decisions/topology/live-topology.md)
- [A replaced machine that still runs](decisions/topology/node-replacement.md)
- [Resharding](decisions/topology/resharding.md)
- [Keeping later changes behind the cluster version](decisions/topology/rolling-upgrades.md)
- [Nodes whose settings differ](decisions/topology/settings-check.md)

## Experiments

### experiments/performance

- [CPU time of applying and storing, third round](experiments/performance/apply-cost-2.md)
- [CPU time of applying and storing](experiments/performance/apply-cost.md)
- [Background work and the tail](experiments/performance/background-work.md)
- [Busy leaders](experiments/performance/busy-leaders.md)
- [The cost of the fixes since 67b5aa4f](experiments/performance/cost-of-fixes-since-67b5aa4f.md)
- [What the fixes since the second release cost together](experiments/performance/cost-of-fixes.md)
- [The order groups' CPU time in a sale](experiments/performance/cost-of-holds-in-a-sale.md)
- [CPU per checkout](experiments/performance/cpu-cost.md)
- [Figures of earlier builds](experiments/performance/earlier-figures.md)
- [Fan-in at leaders](experiments/performance/fan-in.md)
- [The fixed cost of rounds](experiments/performance/fixed-cost-of-rounds.md)
- [Forty machines of 2 cores](experiments/performance/forty-machines.md)
- [The gateway, HTTP and the client in a sale](experiments/performance/gateway-and-client-in-a-sale.md)
- [The generator at 600,000 checkouts/s](experiments/performance/generator-cost.md)
- [A hundred machines of 2 cores](experiments/performance/hundred-machines.md)
- [The order leader at 600,000 checkouts/s](experiments/performance/order-leader-2.md)
- [The order leader's CPU time](experiments/performance/order-leader.md)
- [Cost per checkout up to 168 million orders](experiments/performance/orders-168-million.md)
- [Did leader placement make an overload worse?](experiments/performance/overload-after-placement.md)
- [The retail mix and the sell-out at their target rates](experiments/performance/retail-and-sell-out.md)
- [A sale during the loss of a zone](experiments/performance/sale-in-zone-failure.md)
- [A sale on forty machines](experiments/performance/sale-on-forty-machines.md)
- [Scaling out](experiments/performance/scaling.md)
- [Six goals for speed, against release 67b5aa4f](experiments/performance/speed-goals-since-67b5aa4f.md)
- [Storage costs of the first and second releases](experiments/performance/storage-costs.md)
- [Peak rates that short runs held were not sustained (open)](experiments/performance/sustained-peaks.md)
- [A thousand nodes](experiments/performance/thousand-nodes.md)
- [Three runs of five workloads](experiments/performance/three-runs-of-five-workloads.md)
- [Ten nodes on two cores](experiments/performance/two-cores.md)
- [Where a checkout's time goes](experiments/performance/where-the-time-goes.md)
- [The bytes of two minutes at 350,000 checkouts/s](experiments/performance/written-bytes.md)

### experiments/replication

- [Failure scenarios on six to twelve cores](experiments/replication/scenarios-on-few-cores.md)
- [A returning zone delays healthy nodes on shared cores (open)](experiments/replication/zone-return-on-shared-cores.md)
- [Waits at a zone's return](experiments/replication/zone-return.md)

### experiments/testing

- [Four cases that failed on a starved machine](experiments/testing/cases-on-starved-machine.md)
- [Fourth test of the clients and connectors](experiments/testing/fourth-test-clients.md)
- [Fourth independent test: the core as clients see it](experiments/testing/fourth-test-core.md)
- [Fourth test of the operator's tools](experiments/testing/fourth-test-operator.md)
- [An independent check of the promises](experiments/testing/independent-check.md)
- [Intermittent test failures](experiments/testing/intermittent-tests.md)
- [The seeds with over 30 late expiries were no regression](experiments/testing/late-expiries-by-commit.md)
- [The promises, checked on a record of faults, resizes and upgrades](experiments/testing/promise-check.md)
- [Release check: clients' histories under faults, a resize and an upgrade](experiments/testing/release-check-histories.md)
- [The check of the release after 67b5aa4f](experiments/testing/release-check.md)
- [The remaining defects that 67b5aa4f had without a known issue](experiments/testing/remaining-unlisted-defects.md)
- [Review of the fixes of admission](experiments/testing/review-of-admission-fixes.md)
- [Review of the fixes of certificates, upgrades and the ledger](experiments/testing/review-of-certificate-upgrade-and-ledger-fixes.md)
- [Review of the fix of clock readings without a round trip](experiments/testing/review-of-clock-reading-fix.md)
- [Review of the connection fixes](experiments/testing/review-of-connection-fixes.md)
- [Review of the expiry deadline, the proxy's outage checks and the timestamp checker](experiments/testing/review-of-expiry-and-proxy-fixes.md)
- [Review of the fixes of finalization and handover](experiments/testing/review-of-finalization-and-handover-fixes.md)
- [Review of the follow-up fixes](experiments/testing/review-of-follow-up-fixes.md)
- [Review of the witness gate, transfers and detached logs](experiments/testing/review-of-gate-and-transfers.md)
- [Review of the history fixes](experiments/testing/review-of-history-fixes.md)
- [Review of the speed-ups of the loop, the gateway and the Go client](experiments/testing/review-of-loop-and-client-speedups.md)
- [Review of loosened and changed tests](experiments/testing/review-of-loosened-tests.md)
- [Review of the fixes of lost rows and snapshot transfers](experiments/testing/review-of-lost-row-fixes.md)
- [Review of the fixes of the metadata group, resizes and gateways](experiments/testing/review-of-metadata-and-gateway-fixes.md)
- [Review of the fixes of outages, feed pauses and readiness](experiments/testing/review-of-outage-isolation-fixes.md)
- [Review of the fixes of overload, batches and read timeouts](experiments/testing/review-of-overload-and-batch-fixes.md)
- [Review of the fixes of patches, handovers and probes](experiments/testing/review-of-patch-and-handover-fixes.md)
- [Review of the fixes of probes, patches and import](experiments/testing/review-of-probe-patch-and-import-fixes.md)
- [Review of read points, inherited debits and slow coordinators](experiments/testing/review-of-read-points.md)
- [Review of the follow-ups to the resize and connection fixes](experiments/testing/review-of-resize-and-connection-follow-ups.md)
- [Review of the fixes of rollbacks, full disks, `bootstrap` and `restore`](experiments/testing/review-of-rollback-and-bootstrap-fixes.md)
- [Review of the fixes of salvage, the clients and import](experiments/testing/review-of-salvage-client-and-import-fixes.md)
- [Review of the security and client fixes](experiments/testing/review-of-security-and-client-fixes.md)
- [Review of the speed-ups of storage and expiries](experiments/testing/review-of-storage-and-expiry-speedups.md)
- [Review of the fixes of log release, lost rows and leaderless repairs](experiments/testing/review-of-storage-fixes.md)
- [Review of the fixes of group time, abandoned requests and inventory queues](experiments/testing/review-of-time-fixes.md)
- [Review of the fixes of tools, examples and high-water marks](experiments/testing/review-of-tool-fixes.md)
- [Review of the topology fixes](experiments/testing/review-of-topology-fixes.md)
- [Review of the fixes of transfers, HTTP/2 windows and the replacement budget](experiments/testing/review-of-transfer-and-window-fixes.md)
- [Review of the fix of the upper bound](experiments/testing/review-of-upper-bound-fix.md)
- [Second test of the clients and connectors](experiments/testing/second-test-clients.md)
- [Second independent test: the core as clients see it](experiments/testing/second-test-core.md)
- [The operator's tools, tested in random sequences](experiments/testing/second-test-operator.md)
- [A simulator with costs](experiments/testing/simulator-costs.md)
- [Two things that the load simulator still lacks](experiments/testing/simulator-gaps.md)
- [Tests without their fixes](experiments/testing/tests-without-their-fixes.md)
- [Third test of the clients and connectors](experiments/testing/third-test-clients.md)
- [Third independent test: the core as clients see it](experiments/testing/third-test-core.md)
- [Third test of the operator's tools](experiments/testing/third-test-operator.md)
- [The untried leads of two reviews](experiments/testing/untried-leads-of-reviews.md)

## Bugs

### bugs/api

- [A disconnect did not end a profile or trace](bugs/api/abandoned-profile.md)
- [Concurrent batches timed out behind each other's responses](bugs/api/batch-timed-out-behind-other-responses.md)
- [A close behind pipelined requests, or after a half-close, did not cancel the request](bugs/api/close-without-event.md)
- [A closed standard error ended the node](bugs/api/closed-log-pipe.md)
- [A patch applied after its client had closed behind a TCP proxy](bugs/api/closed-patch-applied-behind-tcp-proxy.md) (superseded)
- [A conditional patch never won beside a repricer](bugs/api/conditional-patch-starved.md) (superseded)
- [A node that was cut off only from its replica set stayed ready (partly open)](bugs/api/cut-off-node-stayed-ready.md)
- [A cut-off node told a waiting consumer that it had caught up (N113)](bugs/api/cut-off-wait-reported-caught-up.md)
- [A distant client's patch lost every race](bugs/api/distant-patch-starved.md) (superseded)
- [A reset replaced the refusal of a large upload](bugs/api/early-refusal-lost-to-reset.md)
- [The runbook allowed an edit that made clients refuse a node](bugs/api/edited-api-host-failed-tls.md)
- [A failed reload kept a revoked token](bugs/api/failed-reload-kept-revoked-token.md)
- [A half-closed client got 400 from HAProxy for a checkout that committed](bugs/api/half-close-got-400-at-node-failure.md)
- [A half-closed client's patch gets 503](bugs/api/half-closed-patch-refused.md) (superseded)
- [The limit on held memory closed the wrong connections](bugs/api/held-memory-evicted-storefronts.md)
- [curl and Java lost the refusal of an HTTP/2 upload](bugs/api/http2-reset-lost-refusal.md)
- [A large abandoned patch overwrote a later one through HAProxy](bugs/api/large-patch-skipped-proxy-barrier.md) (superseded)
- [A node certificate expired without a warning, and prevented the next start](bugs/api/node-certificate-expiry.md)
- [`net/http` got `ENHANCE_YOUR_CALM` for ordinary requests](bugs/api/ordinary-frames-counted-as-flood.md)
- [A patch whose client's FIN was lost overwrote a later one](bugs/api/patch-after-lost-fin.md) (superseded)
- [`PatchSKU` took another writer's patch for its own](bugs/api/patch-confirmed-by-equal-values.md)
- [An abandoned patch overwrote a later one](bugs/api/patch-passes-later-patch.md) (superseded)
- [A full queue of leases made conflicting patches fail](bugs/api/patch-refused-by-full-lease-queue.md) (superseded)
- [A patch that stalled in its second read overwrote a later one](bugs/api/patch-stalled-in-second-read.md) (superseded)
- [`PatchSKU` could not stop a sale while an order group was down](bugs/api/patch-waited-for-failed-group.md)
- [Plain connections outlived a reload that enabled TLS](bugs/api/plain-connections-after-tls.md)
- [A decline was stored for a client whose close was already in the socket](bugs/api/probe-answer-outlived-client.md)
- [The probe of delayed writes failed batches on a slow link](bugs/api/probe-failed-slow-uploads.md)
- [With HAProxy 3.0, a checkout was declined after its client had left](bugs/api/proxy-3-kept-second-attempt.md)
- [Through HAProxy, the p99 stayed near 175 ms after a stall](bugs/api/proxy-abandons-slow-handshakes.md)
- [HAProxy discarded a batch's partial answer](bugs/api/proxy-discarded-partial-batches.md)
- [One late response made a proxy connection lose all later bodies](bugs/api/proxy-exhausted-window.md)
- [An HAProxy file that was written from a node's export accepted retired keys](bugs/api/proxy-file-from-export-accepted-retired-key.md)
- [HAProxy 3.3 would refuse the generated file](bugs/api/proxy-file-repeated-section-name.md)
- [Through HAProxy, `Expect: 100-continue` turned a resend into a 500](bugs/api/proxy-forwarded-expect.md)
- [A proxy file from a node's export refused the nodes with their own `api.pem`](bugs/api/proxy-from-export-lacked-certificates.md)
- [HAProxy turned every `writes_stopped` into `unavailable`](bugs/api/proxy-hid-writes-stopped.md)
- [HAProxy refused an operator's certificate for IP addresses](bugs/api/proxy-ip-certificate.md)
- [One group's outage stopped all checkouts through HAProxy](bugs/api/proxy-kept-abandoned-requests.md)
- [HAProxy did not resend a request with over 4 KiB of headers](bugs/api/proxy-large-head-not-resent.md)
- [HAProxy lost the refusal of a large upload](bugs/api/proxy-lost-early-refusal.md)
- [HAProxy does not cancel a request whose client closes while it is forwarded](bugs/api/proxy-missed-close.md)
- [Through HAProxy, a checkout that committed got 421](bugs/api/proxy-passed-on-late-misdirection.md)
- [A paused proxy forwarded an abandoned patch](bugs/api/proxy-passes-abandoned-patch.md) (superseded)
- [One failed order group made HAProxy take all nodes for unready](bugs/api/proxy-ready-check-timeout.md)
- [HAProxy reported committed writes as refused](bugs/api/proxy-refuses-committed-writes.md)
- [A reload crashed the old HAProxy process](bugs/api/proxy-reload-crash.md)
- [A malformed header got 503 through HAProxy](bugs/api/proxy-resent-malformed-header.md)
- [HAProxy retried a failed connection at the same leader](bugs/api/proxy-retried-refused-leader.md)
- [One client that stopped reading blocked other clients' lists](bugs/api/proxy-stalled-reader.md)
- [An HAProxy that started during a DNS outage answered 503 for ever (N151)](bugs/api/proxy-started-during-dns-outage.md)
- [`--max-connections` also limited requests](bugs/api/proxy-stream-limit.md)
- [One group's outage blocks a Go client's other checkouts through HAProxy (partly fixed)](bugs/api/proxy-streams-during-outage.md)
- [HAProxy answered only 503 after `api.pem` had moved to a public authority](bugs/api/proxy-trusted-former-authority.md)
- [`Upgrade: h2c` got 503 through HAProxy](bugs/api/proxy-upgrade-header.md)
- [`/readyz` judged by three order groups](bugs/api/readiness-sample.md)
- [A release that named one line ended the whole hold](bugs/api/release-ignored-body.md)
- [A reload disabled TLS on the bound address](bugs/api/reload-disables-tls.md)
- [A reload judged `api.pem` only by its dates](bugs/api/reload-judged-chain-by-dates.md)
- [A rotated node key still authenticated the API](bugs/api/rotated-key-authenticates-api.md)
- [With `--single-hop`, a paused storefront failed other clients' lookups (N163)](bugs/api/single-hop-lookup-stall.md)
- [During one group's outage, a sparse partition got none of another's events (N159)](bugs/api/sparse-partition-lost-its-progress.md)
- [A patch that had stalled was repeated over a later one](bugs/api/stalled-patch-repeated.md) (superseded)
- [During a healthy resize, the status page advised `recover-quorum` (part of N165)](bugs/api/status-page-advised-recover-quorum.md)
- [The status page had false rates, omitted holds, and blamed the wrong part (rest of N165)](bugs/api/status-page-false-rates.md)
- [With TLS, an orderly HTTP/1.1 close did not cancel the request (N105)](bugs/api/tls-close-kept-request.md)
- [The Go client never fell back to HTTP/1.1 behind a silent proxy](bugs/api/unanswered-http2-preface.md)
- [Three requests got another status than documented](bugs/api/undocumented-statuses.md)

### bugs/backup

- [An abandoned `resume-writes` undid a later `stop-writes`](bugs/backup/abandoned-resume-writes.md)
- [A write that was abandoned in a paused node's socket stored a decline](bugs/backup/abandoned-write-after-pause.md)
- [One request could exhaust the backup epochs](bugs/backup/backup-epoch-overflow.md)
- [`backup` failed if its path to every member was slow](bugs/backup/backup-failed-over-slow-paths.md)
- [A scheduled backup made an interrupted restore impossible to continue](bugs/backup/backup-invalidated-interrupted-restore.md)
- [A backup was not one point in time](bugs/backup/backup-not-one-point-in-time.md)
- [A backup that overlapped a restore left holes in all later backups](bugs/backup/backup-overlapped-restore.md)
- [`backup` overwrote the last copy of a lost deposit or patch](bugs/backup/backup-overwrote-lost-deposit.md) (superseded)
- [`backup` overwrote the last copy of a lost `PATCH`](bugs/backup/backup-overwrote-lost-patch.md) (superseded)
- [`backup` overwrote the last copy of lost rows](bugs/backup/backup-overwrote-lost-rows.md) (superseded)
- [A slow path to one node made `backup` hold all writes](bugs/backup/backup-pause-waited-for-slow-member.md)
- [`backup` sent every retry to one silent node](bugs/backup/backup-retried-silent-node.md)
- [During a move, both clusters can answer](bugs/backup/both-clusters-answer-during-move.md) (superseded)
- [U43: a large, busy cluster could get no backup](bugs/backup/busy-cluster-got-no-backup.md)
- [`restore` reported a concurrent run as finished](bugs/backup/concurrent-restore-reported-finished.md)
- [A damaged manifest of the third release blocked `restore` (N171)](bugs/backup/damaged-legacy-manifest-blocked-restore.md)
- [A distant `backup` made writes fail](bugs/backup/distant-backup-failed-writes.md)
- [After a resize, an incremental backup of an idle group repeated charges](bugs/backup/idle-export-repeated-charges.md)
- [An interrupted `backup` held writes after it had exited](bugs/backup/interrupted-backup-held-writes.md)
- [An interrupted backup ended its pause at a silent member](bugs/backup/interrupted-backup-left-working-member.md)
- [Old feed cursors got 400 or 413 after a restore](bugs/backup/old-cursors-after-restore.md)
- [The second release's `restore` started in a cluster that had data](bugs/backup/old-restore-started-in-live-cluster.md)
- [A new refund has the `event_id` of a lost one](bugs/backup/refund-event-id-after-restore.md) (superseded)
- [A refused restore resumed the writes of an empty group](bugs/backup/refused-restore-resumed-empty-group.md)
- [A relayed read lost the mark of stopped writes](bugs/backup/relay-dropped-stop-mark.md) (superseded)
- [Replays during the last backup failed a move](bugs/backup/replays-failed-move.md)
- [A backup that started again was listed as the latest, but `restore` refused it (N101)](bugs/backup/restarted-backup-was-unrestorable.md)
- [U8: a plain `restore` left two clusters answering](bugs/backup/restore-beside-running-source.md)
- [`restore` congested slow links with copies of its batches](bugs/backup/restore-congested-slow-links.md)
- [The loss of a restore stayed current beside disks with the restore and a later sale](bugs/backup/restore-loss-outlived-later-attempt.md) (superseded)
- [A restore changed the order of one customer's events](bugs/backup/restore-reordered-events.md) (superseded)
- [A restore still reordered the events of earlier releases](bugs/backup/restore-reordered-old-events.md) (superseded)
- [A participant voted while it was being restored](bugs/backup/restoring-participant-voted.md)
- [`resume-writes` opened a half-restored cluster](bugs/backup/resume-writes-during-restore.md)
- [`salvage` refused histories with different resizes, and omitted earlier releases' undecided transfers (part of N175)](bugs/backup/salvage-refused-different-resizes.md)
- [Overdue holds never expired after a second restore](bugs/backup/second-restore-kept-overdue-holds.md)
- [U42: one slow group extends a backup's pause in all groups](bugs/backup/slow-group-extends-pause.md)
- [The first backup after the upgrade invalidated an interrupted restore](bugs/backup/upgrade-invalidated-interrupted-restore.md)
- [A stored write was answered `writes_stopped`](bugs/backup/writes-stopped-after-stored-copy.md)

### bugs/client

- [HAProxy and the TypeScript client refused valid API certificates](bugs/client/absolute-names-and-cluster-authority.md)
- [An applied patch matched `PreconditionFailed`](bugs/client/applied-patch-matched-412.md)
- [The timeout of batched checkouts never grew](bugs/client/batch-timeout-never-grew.md)
- [A cancelled call returned before its request was closed](bugs/client/call-returned-before-close.md)
- [A batch outlived its calls, and stored a decline](bugs/client/cancelled-batch-stored-decline.md) (superseded)
- [The Go client stayed at a name's old address](bugs/client/client-kept-old-address-of-name.md)
- [The Go client falls short of two statements of its manual](bugs/client/client-lacks-operator-calls.md)
- [A call of an idle Go client could miss its timeout](bugs/client/client-monitor-missed-handover.md)
- [The Go client read from the old cluster after a resize](bugs/client/client-read-old-cluster.md) (superseded)
- [Three results of the Go client broke its contract](bugs/client/client-results-contract.md)
- [Both clients stayed at a node that was cut off from its peers](bugs/client/client-stayed-at-cut-off-node.md)
- [The Go client still used the old cluster after a move](bugs/client/client-stayed-on-old-cluster.md)
- [The Go client never connected with TLS at a round trip of 350 ms](bugs/client/distant-tls-never-connected.md)
- [The checkout example failed its retry after a price change](bugs/client/example-retry-after-price-change.md)
- [An idle Go client stayed at a name's old address](bugs/client/idle-client-kept-old-address.md)
- [The documented key rotation stopped running storefronts](bugs/client/key-rotation-stopped-storefronts.md)
- [A large batch never finished on a slow link](bugs/client/large-batch-on-slow-link.md)
- [A loopback alias exposed the token](bugs/client/loopback-alias-exposes-token.md)
- [A partial DNS failure closed the Go client's working connections](bugs/client/partial-dns-answer-closed-connection.md)
- [`PatchSKU` waited 10 s at a paused node (U60)](bugs/client/patch-waited-at-silent-node.md)
- [A consumer of 47213b0 captures an order again at a partial refund (N114, U4)](bugs/client/previous-consumer-captures-partial-refund.md)
- [With 70 ms on all links, 6% of `bench`'s reads timed out](bugs/client/reads-timed-out-on-slow-links.md)
- [After a restore, a retry was captured twice on one authorization (N107)](bugs/client/restore-repeated-capture.md)
- [The TypeScript client relied on defaults of node:http2](bugs/client/typescript-client-connections.md)
- [The TypeScript client dropped response bodies over TLS](bugs/client/typescript-dropped-bodies-over-tls.md)
- [The TypeScript client hung on slow paths (N152), and two examples misled (N172)](bugs/client/typescript-slow-paths.md)
- [The card procedure voided a used authorization after a 422](bugs/client/void-after-key-reuse.md)

### bugs/commit

- [Abandoned reads never expired](bugs/commit/abandoned-reads-never-expired.md)
- [An abandoned checkout kept its hold locked for 2 s (N108)](bugs/commit/abandoned-request-kept-lock.md)
- [An adjustment's `out_of_stock` appeared after the restock that ended its cause](bugs/commit/adjustment-declined-after-restock.md)
- [The read of an adjustment's key was not linearizable with its SKU](bugs/commit/adjustment-key-read-missed-commit.md)
- [A customer's batch ran one round trip at a time](bugs/commit/alternating-stages-serialized-batch.md)
- [Expiries that waited for a batch were late](bugs/commit/batched-expiries-were-late.md)
- [Carts that spanned inventory groups livelocked at a sell-out](bugs/commit/bundle-livelock.md)
- [After a burst, bundles behind a unit in doubt kept all stock of their other SKU](bugs/commit/burst-of-bundles-kept-other-sku.md)
- [Checkouts of a few busy customers starve on scarce funds and stock](bugs/commit/busy-customers-checkouts-starved.md)
- [A queue that was only busy suspended the deadline of its expiries](bugs/commit/busy-queue-suspended-expiry-deadline.md)
- [After an accepted payment loss, a cancellation could block its customer and SKUs](bugs/commit/cancelled-count-blocked-customer.md)
- [Card declines searched all of a customer's orders, one after another](bugs/commit/card-declines-searched-all-orders.md)
- [A jump of the leader's monotonic clock froze the confirmed time (open)](bugs/commit/clock-jump-froze-confirmed-time.md)
- [Buyers of a unit in doubt got other checkouts shed](bugs/commit/contended-buyers-filled-window.md)
- [Holds of several sold-out SKUs expired late](bugs/commit/contended-holds-expired-late.md)
- [`POST /v1/accounts` counted its own rows as existing after a step-down](bugs/commit/creation-counts-after-step-down.md)
- [A bulk creation counted its own rows as existing](bugs/commit/creation-counts-own-rows.md)
- [A credit that waited at one inventory group kept another group's buyers undecided](bugs/commit/credit-waited-in-other-group.md)
- [A decline's cause arose after its client had disconnected](bugs/commit/decline-after-disconnect.md)
- [A decline whose cause arose after its request](bugs/commit/decline-after-request.md)
- [An authorization that the guide said to void could pay for a later cart (N169, U21)](bugs/commit/declined-authorization-pays-later.md)
- [Carts for a sold-out SKU reserved the same payment one after another](bugs/commit/declined-carts-took-payment-in-turn.md)
- [On slow links, a sold-out SKU either expired its holds late or starved its declines](bugs/commit/expiries-or-declines-starved.md)
- [Continuous expiries kept a sold-out SKU from declining](bugs/commit/expiries-starved-declines.md)
- [After a leader's start, carts got a false `not_on_sale` (rest of N102 and N103)](bugs/commit/first-readings-lowered-upper-bound.md)
- [A sale opened late by the links' delay (N103, U3)](bugs/commit/group-time-lagged-by-link-delay.md)
- [A group's time stayed ahead of its corrected clocks (N104, U5)](bugs/commit/group-time-stayed-ahead.md)
- [Another decline hid `authorization_used`](bugs/commit/hidden-authorization-used.md)
- [`limit_exceeded` was stored for a cause that arose after a disconnect (N109)](bugs/commit/hold-limit-after-disconnect.md)
- [Reads of an adjustment's key never expired](bugs/commit/key-reads-never-expired.md)
- [Silent groups took all leader queries](bugs/commit/leader-query-starvation.md)
- [A purchase limit was reached after the declined cart's client had disconnected](bugs/commit/limit-decline-after-disconnect.md)
- [A purchase-limit decline combined an old limit with a later order](bugs/commit/limit-decline-after-limit-cleared.md)
- [A purchase-limit decline was confirmed before its cause had committed](bugs/commit/limit-decline-before-commit.md)
- [A purchase-limit decline was stored after the refund that ended its cause](bugs/commit/limit-decline-followed-refund.md)
- [A card cart with a contended authorization stored a false purchase-limit decline](bugs/commit/limit-decline-with-contended-authorization.md)
- [A batch's purchase-limit declines blocked reads of its SKUs](bugs/commit/limit-declines-stalled-batch.md)
- [Over-limit carts with one authorization were declined one at a time](bugs/commit/limit-declines-waited-for-authorization.md)
- [One lost block of holds stopped all later expiries (N127)](bugs/commit/lost-hold-stopped-expiries.md)
- [Behind HAProxy, declines got 503 on slow links](bugs/commit/no-decline-behind-proxy.md)
- [Small credits kept a decline from requests shorter than the votes](bugs/commit/no-decline-during-credits.md)
- [One wrong clock could open a sale early or late (U6, U7)](bugs/commit/one-clock-moved-group-time.md)
- [Carts over a limit in one inventory group held another group's last unit](bugs/commit/other-groups-limit-held-last-unit.md)
- [A request with another cart kept a key's expired checkout running](bugs/commit/other-request-extended-checkout.md)
- [After an outage, writes were backdated and an expired hold could be bought](bugs/commit/outage-backdated-writes.md)
- [One customer's over-limit carts took the balance in turn](bugs/commit/over-limit-carts-held-balance.md)
- [Over-limit carts kept the last unit reserved](bugs/commit/over-limit-carts-held-last-unit.md)
- [A parked checkout kept its hold from expiring](bugs/commit/parked-checkout-delayed-expiry.md)
- [One retried key kept all later parked transactions](bugs/commit/parked-transactions-never-expired.md)
- [A slow purchase count made other shoppers' reads fail](bugs/commit/purchase-count-held-reservations.md)
- [A patch between two checkouts broke a purchase limit](bugs/commit/purchase-limit-patch-race.md)
- [A queued attempt was decided twice, and its request charged twice](bugs/commit/queued-attempt-decided-twice.md)
- [The inventory queues delayed carts that could have been decided](bugs/commit/queues-delayed-unrelated-carts.md)
- [A read point declined a cart although the committed stock was never short](bugs/commit/read-point-declined-falsely.md)
- [Refunds from many order groups kept a SKU contended](bugs/commit/refunds-kept-sku-contended.md)
- [Refunds of the limited SKU starved a purchase-limit decline](bugs/commit/refunds-of-limited-sku-starved-decline.md)
- [A customer's refunds of another SKU starved a purchase-limit decline](bugs/commit/refunds-starved-limit-decline.md)
- [Replacing a running sale misjudged the carts in flight (N102)](bugs/commit/replaced-sale-misjudged-carts.md)
- [Restocks kept a few customers' batches contended](bugs/commit/restocks-passed-yielded-carts.md)
- [A sell-out collapsed a gateway with a slow link](bugs/commit/sell-out-collapsed-slow-gateway.md)
- [`insufficient_funds` was stored after the deposit that ended its cause](bugs/commit/shortage-stored-after-deposit.md)
- [One slow order group delayed every buyer of a sold-out SKU](bugs/commit/slow-coordinator-took-last-units.md)
- [A slow gateway kept stock reserved](bugs/commit/slow-gateway-held-reservations.md)
- [On slow links, refunds kept a sold-out SKU contended](bugs/commit/slow-refunds-kept-sku-contended.md)
- [No checkout committed when a vote took over 1 s](bugs/commit/slow-votes-never-committed.md)
- [A stale charge from a leader that stepped down](bugs/commit/stale-charge-after-step-down.md)
- [A hold's units were written off although they fit the stock (N115)](bugs/commit/stale-overflow-wrote-off-hold.md)
- [The hint of a stalled queue outlasted the stall](bugs/commit/stalled-hint-renewed-itself.md)
- [A new inventory leader reserved the refused prepares of a failed coordinator](bugs/commit/takeover-reserved-refused-prepares.md)
- [Timeouts kept the last units of a bundle unsold (N144, N12)](bugs/commit/timeouts-undid-sell-out.md)
- [Declines of waiting card checkouts searched all of a customer's orders](bugs/commit/waiting-card-carts-searched-all-orders.md)
- [A customer's waiting carts delayed the checkouts and expiries of its holds](bugs/commit/waiting-carts-delayed-holds.md)
- [Carts that waited for a unit in doubt withheld their other SKU (N168, U51)](bugs/commit/waiting-carts-withheld-other-sku.md)
- [Two bundles per customer behind a unit in doubt kept all stock of their other SKU](bugs/commit/yielding-bundles-kept-other-sku.md)

### bugs/network

- [The Go client had a data race at its dial timeout](bugs/network/dial-timeout-data-race.md)
- [The Go client tried only a name's first address](bugs/network/first-address-of-name.md)
- [Checkouts stopped if the last link between the databases ended at a leader](bugs/network/last-link-ended-at-leader.md)
- [A link that refuses connections was never relayed](bugs/network/relay-after-refused-connection.md)
- [Checkouts stopped if a leader had no direct link to the last link between the databases](bugs/network/route-needed-three-relays.md)
- [A silent first name server stopped snapshots and new clients](bugs/network/slow-name-resolution.md)

### bugs/overload

- [A node only accepted and evicted connections, which took its storage's descriptors (N141, U23)](bugs/overload/accept-livelock.md)
- [The backlog of a 2 s stall was shed (U48)](bugs/overload/backlog-of-stall-was-shed.md)
- [Cancelled purchase-limit counts blocked expiries and the feed (N146)](bugs/overload/cancelled-counts-blocked-reads.md)
- [66 elections after an overload (not reproduced)](bugs/overload/elections-after-overload.md)
- [Sixteen shoppers got 429 on a starved host](bugs/overload/few-timeouts-shed-shoppers.md)
- [A flood of batches starved the gateway's answers](bugs/overload/flood-of-batches-starved-answers.md)
- [One client with many customers gets other shoppers 429 (U55, open)](bugs/overload/flooding-client-shed-other-shoppers.md)
- [`scenario overload` committed a quarter less than release 67b5aa4f](bugs/overload/goodput-fell-on-shared-cores.md)
- [After a stall, a node with TLS completed no handshake (N139)](bugs/overload/handshakes-for-departed-clients.md)
- [A burst of large holds' expiries stopped all checkouts (N142)](bugs/overload/large-expiries-stopped-checkouts.md)
- [Large holds made all expiries late behind a slow link](bugs/overload/large-holds-delayed-expiries-on-slow-link.md)
- [Pages of large orders delayed checkouts by seconds (N147)](bugs/overload/large-pages-delayed-checkouts.md)
- [A mass refund of large orders stopped all checkouts (N143)](bugs/overload/large-refunds-stopped-checkouts.md)
- [A lost request waited for its timer after its leader had returned](bugs/overload/late-resend-after-short-cut.md)
- [With a round trip over 1 s, every copy of a request expired](bugs/overload/long-round-trip-expired-every-copy.md)
- [A gateway whose round trip exceeds its clients' timeout sheds most checkouts](bugs/overload/long-round-trip-sheds-checkouts.md)
- [One long wait gave other customers' batch items 503](bugs/overload/long-wait-shortened-batches.md)
- [One group's outage refused or delayed requests for the others](bugs/overload/outage-delayed-other-groups.md)
- [Requests that waited for a failed set filled capacity that healthy ones share](bugs/overload/outage-filled-shared-capacity.md)
- [A group's 429s during its outage shed the batches of healthy groups (U54)](bugs/overload/outage-refusals-shed-other-batches.md)
- [Paced handshakes outlasted their stall](bugs/overload/paced-handshakes-outlasted-stall.md)
- [Large pages paused for a link's latency, and starved small ones](bugs/overload/pages-paused-for-link-latency.md)
- [Answers to probes, or a slow link, shed checkouts (N145, U53)](bugs/overload/probes-counted-as-late-writes.md)
- [After a stall, the plain-HTTP proxy answered almost nothing (N140)](bugs/overload/proxy-collapse-after-stall.md)
- [One failover stopped all checkouts through `haproxy --certificate` (N138)](bugs/overload/proxy-tls-collapse.md)
- [A rise of the demand behind a slow link was shed](bugs/overload/rising-demand-on-slow-link-was-shed.md)
- [A leader with a backlog stopped reading its clients' sockets](bugs/overload/rounds-starved-sockets.md)
- [A new leader shed the retries of its failover after a stall of just under 500 ms](bugs/overload/second-stall-of-new-leader-became-overload.md)
- [A checkout that was sent once got 429, and committed](bugs/overload/shed-write-had-committed.md)
- [Short feed pages paused the bulk queue as full ones do](bugs/overload/short-feed-pages-paused-as-full.md)
- [A stall of 2 s shed checkouts](bugs/overload/short-stall-shed-checkouts.md)
- [Batch items of a distant group got 503 long after its outage](bugs/overload/short-timeouts-outlived-outage.md)
- [A slight overload was detected only after clients timed out](bugs/overload/slight-overload-was-detected-late.md)
- [Above half of the capacity, recovery from a pause takes over 3 s (open)](bugs/overload/slow-recovery-above-half-capacity.md)
- [A short stall at peak became a lasting overload](bugs/overload/stall-at-peak-became-overload.md)
- [A stall of 2 s shed the reads of a popular SKU](bugs/overload/stall-shed-reads-of-popular-row.md)
- [Three load tests held only at some seeds](bugs/overload/starved-leader-detected-overload-late.md)
- [Checkouts on starved nodes delay expiries (U47, open)](bugs/overload/starved-nodes-delayed-expiries.md)
- [Requests without an answer for two minutes](bugs/overload/unanswered-on-starved-cores.md)
- [A slow link with a varying delay shed checkouts (U53)](bugs/overload/varying-link-delay-shed-checkouts.md)
- [One waiting item gave 701 other items of a large batch 503](bugs/overload/waiting-item-failed-large-batch.md)
- [Refunds that waited for a failed group blocked all other refunds](bugs/overload/waiting-refunds-blocked-other-refunds.md)

### bugs/recovery

- [An accepted loss omitted deferred prepares](bugs/recovery/accepted-loss-omitted-deferred-prepares.md) (superseded)
- [An accepted loss omitted the restored writes](bugs/recovery/accepted-loss-omitted-restored-writes.md) (superseded)
- [One authorization paid for two orders after an accepted loss](bugs/recovery/authorization-reused-after-accepted-loss.md) (superseded)
- [U2, U14: `bootstrap` formed a second cluster on images of its disks](bugs/recovery/bootstrap-on-disk-images.md)
- [Cancellations during a payment outage blocked unrelated reads](bugs/recovery/cancellations-blocked-other-reads.md)
- [Writes that move no money need the payment database (U49, open)](bugs/recovery/cancellations-need-payment-database.md)
- [A catalog write whose position was lost stayed without evidence](bugs/recovery/catalog-position-never-resent.md) (superseded)
- [A full disk could not start with another run directory](bugs/recovery/changed-run-directory-on-full-disk.md) (superseded)
- [A consistent copy made just after a rollback needed `trust-disk`](bugs/recovery/copy-kept-ended-accusation.md) (superseded)
- [A reboot of the peers passed for their return to a copy](bugs/recovery/copy-or-reboot-of-peers.md) (superseded)
- [A crash during the start from a copy needed trust-disk](bugs/recovery/crash-during-restored-start.md) (superseded)
- [Damage in a new sstable was never reported](bugs/recovery/damage-before-commit.md)
- [A group waited for `trust-disk` although every committed entry was on a disk](bugs/recovery/detached-log-beyond-other-logs.md)
- [A copy of a dev directory disabled the original](bugs/recovery/dev-copy-marked-original.md)
- [Nodes that all lacked their volumes formed a new cluster](bugs/recovery/empty-nodes-formed-new-cluster.md) (superseded)
- [An order group that failed during `trust-disk` recorded no loss of restored writes](bugs/recovery/failed-order-group-omitted-restored-loss.md) (superseded)
- [A failover just after `trust-disk` lost the consent](bugs/recovery/failover-lost-consent.md) (superseded)
- [Five replicas with different bad blocks never repaired each other](bugs/recovery/five-blocked-replicas.md)
- [Five logs that ended before their marks served](bugs/recovery/five-short-logs.md) (superseded)
- [The recovery floor ignored a detached log](bugs/recovery/floor-ignored-detached-log.md)
- [Declined checkouts of the first release held their accounts](bugs/recovery/format-1-prepares-after-rollback.md)
- [A full disk lost its mark at the second change of the run directory](bugs/recovery/full-disk-lost-previous-mark.md) (superseded)
- [A full disk loses its mark if its log header is written before `mark-path`](bugs/recovery/header-before-mark-path-lost-mark.md) (superseded)
- [A `bootstrap` or `restore` that is killed as it consumes its permit needs `--confirm-disks`](bugs/recovery/killed-bootstrap-loses-permit.md)
- [The late member of a consistent copy stayed out](bugs/recovery/late-member-of-copy-stayed-out.md) (superseded)
- [A late `trust-disk` ignored slow members](bugs/recovery/late-trust-disk-ignored-slow-members.md) (superseded)
- [N126: a repaired follower revealed an unwitnessed patch](bugs/recovery/later-row-skipped-witness.md)
- [A latest disk joins the first election of a consistent copy](bugs/recovery/latest-disk-joined-first-election-of-copy.md) (superseded)
- [A latest disk joined an unconfirmed consistent copy between two leaders](bugs/recovery/latest-disk-joined-leaderless-copy.md) (superseded)
- [A latest disk joined an unconfirmed consistent copy](bugs/recovery/latest-disk-joined-unconfirmed-copy.md) (superseded)
- [The latest disks inherited a rollback](bugs/recovery/latest-disks-inherited-rollback.md) (superseded)
- [A leader that could not commit blocked recoveries](bugs/recovery/leader-that-blocks-recovery.md)
- [A logged position was compared only at the order group's next election](bugs/recovery/logged-position-compared-late.md) (superseded)
- [A backup could carry a loss that `restore` refuses](bugs/recovery/loss-above-backup-term.md) (superseded)
- [A loss after a restore covered the restored sales](bugs/recovery/loss-covered-restored-sales.md) (superseded)
- [An accepted loss in a backup hid a later one](bugs/recovery/loss-in-backup-hid-later-loss.md) (superseded)
- [The record of a loss omits the writes of an abandoned history (open)](bugs/recovery/loss-omitted-abandoned-history.md) (superseded)
- [A rollback of the order group removed its record of a loss](bugs/recovery/loss-record-rolled-back.md) (superseded)
- [The retry of a lost refund restocks a second time (open)](bugs/recovery/lost-refund-restocked-twice.md) (superseded)
- [A lost target is requested again too late](bugs/recovery/lost-target-after-stall.md)
- [Three old disks served without a reboot](bugs/recovery/mark-of-another-lineage.md)
- [With the default flags of `node`, old disks served after a restart (N123, U13)](bugs/recovery/marks-ignored-by-default.md)
- [A rollback onto an abandoned history cleared by itself](bugs/recovery/mutual-rollback-cleared-itself.md)
- [N132: three old disks per group, after a zone's outage, lost an order](bugs/recovery/old-disks-beside-stopped-members.md)
- [A leader on old disks discarded a detached log](bugs/recovery/old-leader-discarded-detached-log.md)
- [One mark proved the disks of two processes of a node (N125, U11)](bugs/recovery/one-mark-proved-two-processes.md)
- [A run directory that missed a start flagged the latest disk](bugs/recovery/outdated-run-directory-flagged-latest-disk.md) (superseded)
- [A peer's restart hid five short logs](bugs/recovery/peer-restart-hid-short-logs.md) (superseded)
- [A power failure with one full btrfs volume stopped the cluster](bugs/recovery/power-failure-beside-full-btrfs.md) (superseded)
- [A power failure with one full disk stopped the cluster](bugs/recovery/power-failure-beside-full-disk.md)
- [Old order disks aborted an acknowledged charge](bugs/recovery/prepare-of-lost-leadership.md)
- [Four empty disks counted as intact](bugs/recovery/prepared-empty-disks.md)
- [A disk that was set aside during a change of run directory returned undetected](bugs/recovery/previous-mark-hid-later-lineage.md) (superseded)
- [N124: a proven rollback cleared by itself](bugs/recovery/proven-rollback-cleared-itself.md)
- [A reboot before a consistent copy was confirmed stopped the cluster](bugs/recovery/reboot-before-copy-was-confirmed.md) (superseded)
- [A rebooted majority waited while the other two members had full disks](bugs/recovery/reboot-beside-full-disks.md)
- [A reboot in a restore's first election left the group waiting for empty disks](bugs/recovery/reboot-in-first-election.md)
- [A refund created money after an accepted loss](bugs/recovery/refund-created-money-after-accepted-loss.md) (superseded)
- [The refund of a lost sale added stock](bugs/recovery/refund-restocked-lost-sale.md) (superseded)
- [An order group learned a superseded loss of a restore again, and kept it](bugs/recovery/relearned-loss-of-restore.md) (superseded)
- [A repeated start forgot the previous run directory](bugs/recovery/repeated-start-forgot-previous-mark.md) (superseded)
- [A repeated term hid missing entries](bugs/recovery/repeated-term-before-its-id.md)
- [N118, N162: two leaders of one term passed the log-matching check](bugs/recovery/repeated-term-first-entry.md)
- [A repeated `trust-disk` ignored slow members](bugs/recovery/repeated-trust-disk-ignored-slow-members.md) (superseded)
- [After a replacement and a power failure, one full disk stops its group](bugs/recovery/replacement-beside-full-disk.md)
- [A reported rollback was forgotten, and a cancelled key committed](bugs/recovery/reported-rollback-was-forgotten.md) (superseded)
- [A restart during a payment outage blocked unrelated reads](bugs/recovery/restart-forgot-unwitnessed-subjects.md)
- [A refund restocked nothing for a sale that had returned](bugs/recovery/restock-withheld-after-newer-copy.md) (superseded)
- [A restore erased accepted losses](bugs/recovery/restore-erased-accepted-losses.md) (superseded)
- [A restore could not finish after another group's loss of it was accepted](bugs/recovery/restore-stuck-after-accepted-loss.md) (superseded)
- [The loss of a restore stayed in force after its disks had returned](bugs/recovery/returned-restore-stayed-lost.md) (superseded)
- [The advice of `rolled_back` named a call that did not end it](bugs/recovery/rollback-advice-named-one-group.md) (superseded)
- [Old disks served without a stock adjustment](bugs/recovery/rollback-of-adjustment.md) (superseded)
- [A rollback to before a restore was not detected](bugs/recovery/rollback-of-restored-backup.md)
- [Old disks served without their declines, cancellations and catalog writes](bugs/recovery/rollback-of-unshared-writes.md) (superseded)
- [Old disks served if they returned together with another run directory](bugs/recovery/rollback-with-changed-run-directory.md) (superseded)
- [U14: disks that ignore `fsync`, and machines that return with their memory](bugs/recovery/rollback-without-evidence.md)
- [`salvage` took `recover-quorum` for proof that a write was aborted or older](bugs/recovery/salvage-ignored-given-up-terms.md)
- [U22: a retry after `--accept-unverified-transfers` applies twice](bugs/recovery/salvage-lost-key.md)
- [`salvage` revived an aborted sale, dropped an acknowledged hold, and reversed refund events (N128, U9, U10)](bugs/recovery/salvage-misjudged-tails.md)
- [A node revoked the live mark of another node](bugs/recovery/shared-run-directory-revoked-mark.md) (superseded)
- [Two nodes with one run directory flagged each other's disks](bugs/recovery/shared-run-directory.md) (superseded)
- [Three corrupt logs stop a group whose entries are all intact somewhere (U45, open)](bugs/recovery/three-corrupt-logs-stop-group.md)
- [`trust-disk` waited for a checkpoint whose only source had died](bugs/recovery/trust-disk-awaited-dead-checkpoint-source.md) (superseded)
- [The runbook said that a restart ends the consent of `trust-disk`](bugs/recovery/trust-disk-consent-outlived-restart.md) (superseded)
- [`trust-disk` discarded a member's own log while its checkpoint was being transferred](bugs/recovery/trust-disk-discarded-own-log-during-transfer.md) (superseded)
- [`trust-disk` gave up a running member's log because a later frame was corrupt](bugs/recovery/trust-disk-dropped-corrupt-log-of-running-member.md) (superseded)
- [`trust-disk` gave up a running member after a TCP reset](bugs/recovery/trust-disk-dropped-holder-after-reset.md) (superseded)
- [`trust-disk` gives up a paused holder 2 s after a restart (open)](bugs/recovery/trust-disk-dropped-holder-silent-since-start.md) (superseded)
- [`trust-disk` gave up the longest log while its member copied a checkpoint](bugs/recovery/trust-disk-dropped-log-during-transfer.md) (superseded)
- [`trust-disk` gave up a running member's log while the source of its checkpoint was silent](bugs/recovery/trust-disk-dropped-log-of-silent-source.md) (superseded)
- [`trust-disk` gave up a member whose report was queued behind its appends](bugs/recovery/trust-disk-dropped-queued-report.md) (superseded)
- [Trusted members that restarted gave up a silent holder after 2 s](bugs/recovery/trust-disk-forgot-holders-at-restart.md) (superseded)
- [`trust-disk` discarded a log during a transfer over a slow link](bugs/recovery/trust-disk-ignored-late-transfer-reply.md) (superseded)
- [A repeated `trust-disk` discarded the writes of a running member](bugs/recovery/trust-disk-loop-dropped-slow-holder.md) (superseded)
- [A retry loop around `trust-disk` prevented the election](bugs/recovery/trust-disk-loop-prevented-election.md) (superseded)
- [trust-disk took effect after the leader of a copy had stopped](bugs/recovery/trust-disk-outlived-leader-of-copy.md) (superseded)
- [A term raised by `trust-disk` kept a member from getting a checkpoint](bugs/recovery/trusted-term-refused-checkpoint.md) (superseded)
- [The upgrade from 47213b0 discarded its evidence of old disks (N129, U12)](bugs/recovery/upgrade-discarded-marks.md)
- [After an upgrade during `rolled_back`, the latest disks counted as rolled back](bugs/recovery/upgrade-during-rollback.md)
- [A new, empty cluster overwrote returning volumes](bugs/recovery/volumes-return-to-new-cluster.md)

### bugs/replication

- [A catch-up over slow links deposed its leader](bugs/replication/catch-up-deposed-slow-leader.md)
- [A disk stall under load delayed a later failover by 12 s](bugs/replication/disk-stall-delayed-later-failover.md)
- [A leader whose link is just saturated keeps its groups (U62, open)](bugs/replication/just-saturated-link-kept-leader.md)
- [After a zone had resumed, the next failover took 3 to 5 s](bugs/replication/outage-delayed-next-failover.md)
- [A leader that reached one follower kept leading, and stopped all checkouts](bugs/replication/relayed-leader-kept-leading.md)
- [A saturated leader was replaced during one long iteration](bugs/replication/saturated-leader-silence.md)
- [A saturated leader with a blocked log was replaced a second later](bugs/replication/saturation-excused-blocked-log.md)
- [Saturation hides a slow leader](bugs/replication/saturation-hid-slow-leader.md)
- [A very slow leader handed its group to a member that already led](bugs/replication/slow-leader-chose-busy-successor.md)
- [A tick ended a campaign that had just started](bugs/replication/tick-ended-new-campaign.md)
- [A delay on all links replaced busy leaders repeatedly](bugs/replication/uniform-delay-replaced-busy-leaders.md)
- [Planned restarts of a zone failed `PATCH` and bulk creation (N166)](bugs/replication/zone-stop-failed-unkeyed-writes.md)

### bugs/security

- [Commands sent the admin token to a retired machine (N134)](bugs/security/commands-sent-token-to-retired-key.md)
- [An edit of one node's cluster.toml evicted other nodes for good (N133)](bugs/security/edited-file-evicted-members.md)
- [HAProxy trusted retired keys if `ca.key` had signed `api.pem`](bugs/security/proxy-trusted-retired-key-beside-api-certificate.md)
- [A removed machine kept running, and a gateway forgot a replacement (N135)](bugs/security/removed-bound-machine-kept-running.md)
- [A revoked token still worked (N137)](bugs/security/revoked-token-still-worked.md)
- [haproxy and trust-bundle wrote files that trusted a retired key (N136)](bugs/security/trust-files-had-retired-keys.md)

### bugs/storage

- [A blocked group kept the shared log until the disks were full (N156)](bugs/storage/blocked-group-pinned-log.md)
- [A group that waits for a lost row stops its whole replica set after a reboot (open)](bugs/storage/blocked-group-stops-rebooted-set.md)
- [A bad block behind an intact page cache was never repaired](bugs/storage/cached-bad-blocks.md)
- [The page cache hid a bad manifest](bugs/storage/cached-bad-manifest.md)
- [A committed change of a lost row stopped its group (N155)](bugs/storage/change-of-lost-row-stopped-group.md)
- [A replaced disk received three snapshots at once](bugs/storage/concurrent-snapshots.md)
- [A corrupt last frame lost an acknowledged write](bugs/storage/corrupt-last-frame.md)
- [A deleted store directory blocked its own repair](bugs/storage/deleted-store-directory.md)
- [The expiry of a hold whose customer's row was lost stopped the order group (N155)](bugs/storage/end-of-hold-needed-lost-row.md)
- [A new store reported damage after two interrupted starts](bugs/storage/first-manifests-false-damage.md)
- [Client data that passed for a log frame](bugs/storage/forged-log-frames.md)
- [A start on a full disk leaked descriptors](bugs/storage/full-disk-start-descriptor-leak.md)
- [A node with over about 1,285 groups discarded its intact log at every restart (N116)](bugs/storage/header-of-many-groups.md)
- [An idle group kept a restarted node from releasing its log](bugs/storage/idle-group-pins-log.md)
- [The kernel killed a payment node in a container of 1 GiB](bugs/storage/killed-at-memory-limit.md)
- [Each change of leader restarted a snapshot (U44)](bugs/storage/leader-change-restarted-snapshot.md)
- [A leader that could not repair its store kept leading](bugs/storage/leader-without-repair.md)
- [One block that no replica had prevented the repair of the others](bugs/storage/lost-block-prevented-repair.md)
- [One lost block of orders stopped all sales after an upgrade (N155, U25)](bugs/storage/lost-order-blocked-verification.md)
- [A row that no replica had blocked every snapshot (N155)](bugs/storage/lost-row-blocked-snapshots.md)
- [One request for a lost row stopped its whole group](bugs/storage/lost-row-stopped-group.md)
- [A lost record of an undelivered decision blocks its participant's stream (open)](bugs/storage/lost-undelivered-decision.md)
- [A damaged format 1 manifest migrated as an empty store](bugs/storage/migration-damaged-manifest.md)
- [The migration ran out of the documented free space](bugs/storage/migration-free-space.md)
- [Three effects of damaged rows that stayed open for a time (N154, N155)](bugs/storage/open-effects-of-lost-rows.md)
- [Replicas that lacked adjacent sstables could not repair each other](bugs/storage/overlapping-log-spans.md)
- [The prefault stalled the first checkouts after a start (U30)](bugs/storage/prefault-stalled-first-checkouts.md)
- [A member can pull the snapshot of a given-up history (the rest of N119)](bugs/storage/pulled-snapshot-of-abandoned-disk.md)
- [The replay of deferred changes deadlocked its group, or took minutes](bugs/storage/replay-of-deferred-changes-stopped-group.md)
- [Each restart stored another copy of a missing file's rows](bugs/storage/restarts-duplicated-repaired-rows.md)
- [A partial repair served lookups, but no list](bugs/storage/scans-after-partial-repair.md)
- [A pull from a slow member kept the leader's snapshots out](bugs/storage/slow-pull-excluded-leader-snapshot.md)
- [Open sstables used up the descriptors](bugs/storage/sstable-descriptors.md)
- [N119, N120, U33: state was copied or destroyed without proof of its history](bugs/storage/state-from-another-history.md)
- [A torn segment header kept a full disk from starting](bugs/storage/torn-header-on-full-disk.md)
- [A follower that could not apply kept gigabytes of entries](bugs/storage/unapplied-log-memory.md)
- [`status` blamed a missing manifest for a store that was not migrated](bugs/storage/unmigrated-store-message.md)
- [A bad sector in the log prevented every start](bugs/storage/unreadable-log-blocks.md)
- [A bad sector in `mark-path` or `settings` prevented every start](bugs/storage/unreadable-small-files.md)
- [Five replicas with different bad blocks of holds never repaired each other (N154)](bugs/storage/unrepaired-holds.md)
- [An unresponsive member delayed a partial repair by minutes](bugs/storage/unresponsive-member-delayed-repair.md)

### bugs/testing

- [No test detected the removal of the guards of `mergeConfirmation`](bugs/testing/confirmation-guards-were-untested.md)
- [The test of a patch's FIN missed its bug](bugs/testing/fin-test-missed-its-bug.md) (superseded)
- [Two overload tests passed only by their seed](bugs/testing/overload-tests-had-no-margin.md)
- [A test of a leader that waits for CPU was removed without a replacement](bugs/testing/removed-cpu-wait-test.md)
- [The test of `scenario retries` needed a fixed amount of CPU](bugs/testing/retries-test-needed-cpu.md)
- [The simulator destroyed all five stores of a group](bugs/testing/simulator-destroyed-all-stores.md)

### bugs/tools

- [audit missed lost deposits, and cut its list short](bugs/tools/audit-after-accepted-loss.md) (superseded)
- [`audit` missed two orders of one key that were 16 million orders apart (U34)](bugs/tools/audit-forgot-keys.md)
- [`audit` listed a deposit as lost after its disks had returned](bugs/tools/audit-listed-returned-writes.md) (superseded)
- [`audit` missed two orders of one key, and the reuse of a lost charge's authorization](bugs/tools/audit-missed-repeated-keys-and-authorizations.md)
- [`audit` named no lost deposit after a return to the upgrade's copies](bugs/tools/audit-omitted-losses-of-upgrade-copy.md) (superseded)
- [`audit --shard` exited 0 after it had found a mismatch](bugs/tools/audit-shard-exit-status.md)
- [The audit of `bench` failed at a resize's cutover](bugs/tools/bench-audit-failed-at-cutover.md)
- [`check` passed four more wrong responses](bugs/tools/check-missed-more-members.md)
- [`check` passed wrong rows and a repeated feed](bugs/tools/check-missed-wrong-rows.md)
- [Commands got 401 between rotate-token admin and its distribution (part of N175)](bugs/tools/commands-failed-during-rotation.md)
- [Commands did not check which cluster answered](bugs/tools/commands-ignored-cluster-identity.md)
- [A power failure undid a token's revocation](bugs/tools/configuration-lost-at-power-failure.md)
- [`dev` never became ready after its data was removed](bugs/tools/dev-hung-after-data-removal.md) (superseded)
- [From 350 ms away, commands silently used cluster.toml (N167)](bugs/tools/distant-commands-used-stale-topology.md)
- [`import` read the stock's value as its count](bugs/tools/import-currency-heading-as-stock.md)
- [`import` guessed the column of names, and ignored a column of currencies](bugs/tools/import-guessed-name-and-currency.md)
- [`import` dropped the letters of a heading that is not UTF-8](bugs/tools/import-legacy-heading-lost-letters.md) (superseded)
- [`import` created look-alike names](bugs/tools/import-look-alike-names.md)
- [`import` misread discounts and exited with 0 (N110), and refused ordinary files (N173)](bugs/tools/import-misread-discounts.md)
- [`import` misread rows and succeeded](bugs/tools/import-misread-rows.md)
- [`import` still misread six kinds of file](bugs/tools/import-misread-variants.md)
- [A heading with another percent sign matched a price column's name](bugs/tools/import-ratio-sign-heading.md)
- [Import read product names as dates](bugs/tools/import-read-names-as-dates.md)
- [`import --update` reverted an acknowledged change of a sale's limit (N106)](bugs/tools/import-reverted-sale-limit.md)
- [`import --decimals 2` multiplied the prices under `Price ¢` by 100](bugs/tools/import-scaled-cents-heading.md)
- [`import` failed over a slow uplink, and at a resize's cutovers](bugs/tools/import-slow-uplink-and-cutover.md)
- [`import --update` stopped at a failover](bugs/tools/import-stopped-at-failover.md)
- [A heading of symbols matched any other](bugs/tools/import-symbol-heading.md)
- [`import` read `Stock £` as the stock in a Windows-1252 file](bugs/tools/import-windows-1252-currency-heading.md) (superseded)
- [`init` overwrote tokens](bugs/tools/init-overwrote-tokens.md)
- [The load of `bench` failed with 503 on a slow cluster (U59)](bugs/tools/load-outlasted-timeouts.md)
- [The README's `bench` ran before `dev` listened](bugs/tools/readme-bench-before-dev-listened.md)
- [The rolling restart continued after a failed start (N166, U40), and `status --wait` passed with a cut-off spare (N175)](bugs/tools/rolling-restart-passed-failed-start.md)
- [`audit-merge` reported `stock_not_conserved` for a cluster that was not idle](bugs/tools/sharded-audit-blamed-stock-for-writes.md)
- [One node with the previous admin token failed the operator's commands](bugs/tools/stale-token-failed-commands.md)
- [`status --wait` passed while a gateway reached no peer](bugs/tools/status-missed-cut-off-gateway.md)
- [`status` passed while a gateway could read no account](bugs/tools/status-missed-gateways-reads.md)
- [The status page had no rates through HAProxy](bugs/tools/status-page-behind-proxy.md)
- [The status page blamed the network for disks](bugs/tools/status-page-blamed-network.md)
- [The status page stayed green while a reload failed](bugs/tools/status-page-during-failed-reload.md)
- [The status page sent the admin token to a retired key](bugs/tools/status-page-trusted-retired-key.md)
- [The status page's headline was wrong](bugs/tools/status-page-verdict.md) (superseded)
- [`status` passed while the next restart would stop a group](bugs/tools/status-trusted-own-views.md)
- [After `stop-writes`, `--can-stop` and `recover-quorum` failed](bugs/tools/stopped-writes-failed-checks.md)
- [`trace-report` misaligned a generator's clock (`trace-clock-offset`)](bugs/tools/trace-report-misaligned-generator.md)
- [The rolling upgrade could not start during a resize's retention](bugs/tools/upgrade-halted-during-retention.md)

### bugs/topology

- [Three alerts were silent during or after a resize (N164)](bugs/topology/alerts-ignored-resizes.md)
- [Cursors were judged by a stale layout, or not by their history (N111, N122, N160)](bugs/topology/cursors-of-other-layouts.md)
- [A cutover invalidates the cursors of whole-database lists (U56, open)](bugs/topology/cutover-invalidates-list-cursors.md)
- [Restarts and `--can-stop` disagreed about who votes (N150, N153)](bugs/topology/definitions-of-voting.md)
- [Five unmounted volumes formed a resize's new group again (N121)](bugs/topology/empty-disks-created-target.md)
- [`finalize-upgrade` acted on old reports (U41)](bugs/topology/finalization-used-old-reports.md)
- [A freed node that replaced a member exited on every start (N149)](bugs/topology/freed-node-exited-when-bound.md)
- [A restarted gateway accepted a replaced node's key](bugs/topology/gateway-forgot-generation.md)
- [Gateways that shared a directory did not restart after a replacement](bugs/topology/gateway-shared-directory.md)
- [Later disks made a copy adopt their resize](bugs/topology/later-quorum-retires-copy.md)
- [One later disk made a cluster delete its stores (N117, N130)](bugs/topology/later-topology-deleted-stores.md)
- [Two members passed their groups back and forth after `replace-node`](bugs/topology/leaders-alternated-after-replacement.md)
- [Replaced groups outlived a move and their deletion (N170)](bugs/topology/leftovers-of-replaced-groups.md)
- [Two outages of the metadata group (N161)](bugs/topology/open-outages-of-metadata-group.md)
- [Prepares followed a participant's retirement (U64)](bugs/topology/prepares-after-retirement.md)
- [A restarted gateway panicked when the status page polled it (N148)](bugs/topology/probe-indexed-stale-layout.md)
- [A replacement that never ended made `resize` refuse for good (N157)](bugs/topology/replacement-outlived-its-set.md)
- [`resize` to the current size kept the groups of `init` (N174)](bugs/topology/resize-kept-group-counts.md)
- [A resize misses its latency goals (U57)](bugs/topology/resize-misses-latency-goals.md)
- [A node lost a SIGTERM that arrived just before its automatic restart](bugs/topology/restart-lost-sigterm.md)
- [A returning spare reverted an acknowledged setting (N131, U32)](bugs/topology/spare-reverted-setting.md)
- [One faulty member held up a resize (N158)](bugs/topology/target-waits-for-dead-member.md)
- [A feed cursor in constant use got 410 at the end of the retention (N112)](bugs/topology/used-cursor-outlived-retention.md)
- [One wrong wall clock ended the retention of retired groups](bugs/topology/wrong-clock-ended-retention.md)
