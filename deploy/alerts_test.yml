# Run with `promtool test rules deploy/alerts_test.yml`. In each test, instance "healthy" or an earlier time raises no alert.
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: the payment database goes down, then one of two order replica sets, then all nodes
    interval: 1m
    input_series:
      - {series: 'checkoutdb_node_info{instance="a"}', values: 1x9 stale}
      - {series: 'checkoutdb_cluster_groups{instance="a",kind="order"}', values: 2x9 stale}
      - {series: 'checkoutdb_cluster_groups{instance="a",kind="payment"}', values: 1x9 stale}
      - {series: 'checkoutdb_group_state{instance="a",group="order-0",kind="order",state="leader"}', values: 1x9 stale}
      - {series: 'checkoutdb_group_state{instance="b",group="order-1",kind="order",state="leader"}', values: 1x6 stale}
      - {series: 'checkoutdb_group_state{instance="c",group="payment-0",kind="payment",state="leader"}', values: 1x3 stale}
    alert_rule_test:
      - {alertname: CheckoutdbGroupsDown, eval_time: 3m}
      - alertname: CheckoutdbGroupsDown
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical, kind: payment}
            exp_annotations: {summary: "1 payment groups have no replica that answers scrapes"}
      - alertname: CheckoutdbGroupsDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: critical, kind: payment}
            exp_annotations: {summary: "1 payment groups have no replica that answers scrapes"}
          - exp_labels: {severity: critical, kind: order}
            exp_annotations: {summary: "1 order groups have no replica that answers scrapes"}
      - {alertname: CheckoutdbClusterDown, eval_time: 9m}
      - alertname: CheckoutdbClusterDown
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "No node answers scrapes"}

  - name: an order replica set is down while a retired group has replicas
    interval: 1m
    input_series:
      - {series: 'checkoutdb_cluster_groups{instance="a",kind="order"}', values: 2x9}
      - {series: 'checkoutdb_group_state{instance="a",group="order-0",kind="order",state="leader"}', values: 1x9}
      - {series: 'checkoutdb_group_inactive{instance="a",group="order-0"}', values: 1x9}
      - {series: 'checkoutdb_group_state{instance="a",group="order-1",kind="order",state="leader"}', values: 1x9}
    alert_rule_test:
      - alertname: CheckoutdbGroupsDown
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, kind: order}
            exp_annotations: {summary: "1 order groups have no replica that answers scrapes"}

  - name: one node is cut off, then most
    interval: 1m
    input_series:
      - {series: 'checkoutdb_node_ready{instance="a"}', values: 0x9}
      - {series: 'checkoutdb_node_ready{instance="b"}', values: 1x3 0x5}
      - {series: 'checkoutdb_node_ready{instance="healthy"}', values: 1x9}
    alert_rule_test:
      - alertname: CheckoutdbNodeNotReady
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "Checkouts cannot commit through a"}
      - {alertname: CheckoutdbClusterNotReady, eval_time: 3m}
      - alertname: CheckoutdbClusterNotReady
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Checkouts can commit through only 33.33% of the nodes"}

  - name: problems
    interval: 1m
    input_series:
      - {series: 'checkoutdb_problems{instance="a",kind="damaged_store",group="g",repaired="false"}', values: 1x3}
      - {series: 'checkoutdb_problems{instance="b",kind="damaged_log",repaired="true"}', values: 1x3}
      - {series: 'checkoutdb_problems{instance="c",kind="recovery_stalled",group="g",repaired="false"}', values: 1x3}
      - {series: 'checkoutdb_problems{instance="d",kind="refused_peer",repaired="false"}', values: 1x3}
    alert_rule_test:
      - alertname: CheckoutdbDataDamaged
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, kind: damaged_store, group: g, repaired: "false"}
            exp_annotations: {summary: "a has damage that it has not repaired: damaged_store"}
      - alertname: CheckoutdbProblemRepaired
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, kind: damaged_log, repaired: "true"}
            exp_annotations: {summary: "b has repaired damaged_log"}
      - alertname: CheckoutdbRecoveryStalled
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: critical, instance: c, kind: recovery_stalled, group: g, repaired: "false"}
            exp_annotations: {summary: "The recovery of g on c makes no progress"}
      - alertname: CheckoutdbNodeProblem
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: warning, instance: d, kind: refused_peer, repaired: "false"}
            exp_annotations: {summary: "d reports refused_peer"}

  - name: certificates
    interval: 1m
    input_series:
      - {series: 'checkoutdb_certificate_expiry_timestamp_seconds{instance="a",certificate="api"}', values: 30x2}
      - {series: 'checkoutdb_certificate_expiry_timestamp_seconds{instance="b",certificate="api"}', values: 1000000x2}
      - {series: 'checkoutdb_certificate_expiry_timestamp_seconds{instance="healthy",certificate="api"}', values: 2000000x2}
    alert_rule_test:
      - alertname: CheckoutdbCertificateExpiresToday
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a, certificate: api}
            exp_annotations: {summary: "The api certificate of a has expired or expires within a day"}
      - alertname: CheckoutdbCertificateExpiresSoon
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: warning, instance: b, certificate: api}
            exp_annotations: {summary: "The api certificate of b expires within 21 days"}

  - name: disks
    interval: 1m
    input_series:
      - {series: 'checkoutdb_disk_free_bytes{instance="a"}', values: 100x12}
      - {series: 'checkoutdb_disk_free_bytes{instance="b"}', values: 900-10x12}
      - {series: 'checkoutdb_disk_free_bytes{instance="healthy"}', values: 900-1x12}
      - {series: 'checkoutdb_disk_size_bytes{instance="a"}', values: 1000x12}
      - {series: 'checkoutdb_disk_size_bytes{instance="b"}', values: 1000x12}
      - {series: 'checkoutdb_disk_size_bytes{instance="healthy"}', values: 1000x12}
      - {series: 'checkoutdb_node_storage_error{instance="a"}', values: 1x12}
      - {series: 'checkoutdb_node_storage_error{instance="healthy"}', values: 0x12}
      - {series: 'checkoutdb_group_store_runs{instance="a",group="g"}', values: 120x12}
      - {series: 'checkoutdb_group_store_runs{instance="healthy",group="g"}', values: 20x12}
    alert_rule_test:
      - alertname: CheckoutdbDiskFilling
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a has 100B of disk space left"}
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b has 800B of disk space left"}
      - alertname: CheckoutdbStorageError
        eval_time: 1m
        exp_alerts:
          - exp_labels: {severity: critical, instance: a}
            exp_annotations: {summary: "a cannot write to its disk"}
      - alertname: CheckoutdbCompactionBacklog
        eval_time: 11m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a, group: g}
            exp_annotations: {summary: "The store of g on a has 120 unmerged runs"}

  - name: a group loses three of five replicas
    interval: 1m
    input_series:
      - {series: 'checkoutdb_group_state{instance="a",group="g",state="leader"}', values: 1x5 0x3}
      - {series: 'checkoutdb_group_state{instance="b",group="g",state="follower"}', values: 1x9}
      - {series: 'checkoutdb_group_state{instance="c",group="g",state="follower"}', values: 1x5 stale}
      - {series: 'checkoutdb_group_state{instance="d",group="g",state="follower"}', values: 1x2 0x6}
      - {series: 'checkoutdb_group_state{instance="d",group="g",state="recovering"}', values: 0x2 1x12}
      - {series: 'up{job="checkoutdb",instance="c"}', values: 1x5 0x3}
    alert_rule_test:
      - {alertname: CheckoutdbGroupHasNoSpareReplica, eval_time: 2m}
      - alertname: CheckoutdbGroupHasNoSpareReplica
        eval_time: 5m
        exp_alerts:
          - exp_labels: {severity: warning, group: g}
            exp_annotations: {summary: "Group g has 3 of 5 healthy replicas"}
      - {alertname: CheckoutdbGroupHasNoLeader, eval_time: 5m}
      - alertname: CheckoutdbGroupHasNoLeader
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: critical, group: g}
            exp_annotations: {summary: "Group g has no leader"}
      - {alertname: CheckoutdbNodeDown, eval_time: 5m}
      - alertname: CheckoutdbNodeDown
        eval_time: 8m
        exp_alerts:
          - exp_labels: {severity: warning, job: checkoutdb, instance: c}
            exp_annotations: {summary: "c does not answer scrapes"}
      - {alertname: CheckoutdbReplicaRecovering, eval_time: 9m}
      - alertname: CheckoutdbReplicaRecovering
        eval_time: 14m
        exp_alerts:
          - exp_labels: {severity: warning, instance: d, group: g, state: recovering}
            exp_annotations: {summary: "The replica of g on d is still recovering"}

  - name: only leaders count for in-doubt transactions and elections
    interval: 1m
    input_series:
      - {series: 'checkoutdb_group_state{instance="a",group="g",state="leader"}', values: 1x20}
      - {series: 'checkoutdb_group_state{instance="healthy",group="g",state="leader"}', values: 0x20}
      - {series: 'checkoutdb_group_oldest_in_doubt_seconds{instance="a",group="g"}', values: 0x2 30x3}
      - {series: 'checkoutdb_group_oldest_in_doubt_seconds{instance="healthy",group="g"}', values: 50x6}
      - {series: 'checkoutdb_group_term{instance="a",group="g"}', values: 50x9 51+1x10}
      - {series: 'checkoutdb_group_term{instance="healthy",group="g"}', values: 1+5x9}
    alert_rule_test:
      - {alertname: CheckoutdbTransactionsInDoubt, eval_time: 2m}
      - alertname: CheckoutdbTransactionsInDoubt
        eval_time: 4m
        exp_alerts:
          - exp_labels: {severity: critical, group: g}
            exp_annotations: {summary: "Group g has a transaction in doubt for 30s"}
      - {alertname: CheckoutdbFrequentElections, eval_time: 9m}
      - alertname: CheckoutdbFrequentElections
        eval_time: 19m
        exp_alerts:
          - exp_labels: {severity: warning, group: g}
            exp_annotations: {summary: "Group g had more than 5 elections in 10 minutes"}

  - name: requests
    interval: 15s
    input_series:
      - {series: 'checkoutdb_checkout_duration_seconds_count{instance="a"}', values: 0+100x40}
      - {series: 'checkoutdb_checkout_duration_seconds_bucket{instance="a",le="0.5"}', values: 0+100x16 1650+50x23}
      - {series: 'checkoutdb_checkouts_total{instance="a",outcome="unavailable"}', values: 0x16 25+25x23}
      - {series: 'checkoutdb_checkouts_total{instance="a",outcome="overloaded"}', values: 0x16 1+1x23}
      - {series: 'checkoutdb_http_requests_total{instance="b",operation="checkout_batch",outcome="overloaded"}', values: 0x16 1+1x23}
      - {series: 'checkoutdb_http_connections{instance="a"}', values: 50x16 95x23}
      - {series: 'checkoutdb_http_connection_limit{instance="a"}', values: 100x40}
    alert_rule_test:
      - {alertname: CheckoutdbCheckoutsUnavailable, eval_time: 4m}
      - alertname: CheckoutdbCheckoutsUnavailable
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "25% of checkouts end with 503"}
      - {alertname: CheckoutdbCheckoutsSlow, eval_time: 4m}
      - alertname: CheckoutdbCheckoutsSlow
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "50% of checkouts take over 500 ms"}
      - {alertname: CheckoutdbSheddingLoad, eval_time: 4m}
      - alertname: CheckoutdbSheddingLoad
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a answers checkouts with 429"}
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b answers checkouts with 429"}
      - {alertname: CheckoutdbConnectionsNearLimit, eval_time: 4m}
      - alertname: CheckoutdbConnectionsNearLimit
        eval_time: 9m
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: "a uses 95% of its client connections"}

  - name: a slow replacement uses the last spare of a zone, and an upgrade stays unfinished
    interval: 5m
    input_series:
      - {series: 'checkoutdb_topology_spares{instance="a",role="order",zone="a"}', values: 1 0x20}
      - {series: 'checkoutdb_topology_spares{instance="a",role="order",zone="healthy"}', values: 1x20}
      - {series: 'checkoutdb_topology_operations{instance="a"}', values: 0 1x20}
      - {series: 'checkoutdb_supported_cluster_version{instance="a"}', values: 1 2x300}
      - {series: 'checkoutdb_cluster_version{instance="a"}', values: 1x300}
    alert_rule_test:
      - {alertname: CheckoutdbSparesUsedUp, eval_time: 4m}
      - alertname: CheckoutdbSparesUsedUp
        eval_time: 7m
        exp_alerts:
          - exp_labels: {severity: warning, role: order, zone: a}
            exp_annotations: {summary: "Zone a has no order spare left"}
      - {alertname: CheckoutdbOperationSlow, eval_time: 30m}
      - alertname: CheckoutdbOperationSlow
        eval_time: 36m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A change of the topology has run for 30 minutes"}
      - {alertname: CheckoutdbUpgradeNotFinalized, eval_time: 24h}
      - alertname: CheckoutdbUpgradeNotFinalized
        eval_time: 24h10m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "A binary has supported cluster version 2 for a day, but it is not active"}
