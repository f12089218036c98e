# Example Prometheus rules for one cluster, scraped as the job "checkoutdb". docs/operating/monitoring.md explains each alert.
groups:
  - name: checkoutdb
    rules:
      # A node that is down has no series, so these two rules look for missing ones.
      - alert: CheckoutdbClusterDown
        expr: absent(checkoutdb_node_info)
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "No node answers scrapes"}

      - alert: CheckoutdbGroupsDown
        expr: >-
          max by (kind) (checkoutdb_cluster_groups)
          - count by (kind) (count by (kind, group) (checkoutdb_group_state unless on (instance, group) checkoutdb_group_inactive)) > 0
          or max by (kind) (checkoutdb_cluster_groups)
          unless on (kind) (checkoutdb_group_state unless on (instance, group) checkoutdb_group_inactive)
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} {{ $labels.kind }} groups have no replica that answers scrapes"}

      - alert: CheckoutdbClusterNotReady
        expr: avg(checkoutdb_node_ready) < 0.5
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Checkouts can commit through only {{ $value | humanizePercentage }} of the nodes"}

      - alert: CheckoutdbGroupHasNoLeader
        expr: max by (group) (checkoutdb_group_state{state="leader"}) == 0
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} has no leader"}

      - alert: CheckoutdbCheckoutsUnavailable
        expr: sum(rate(checkoutdb_checkouts_total{outcome="unavailable"}[1m])) / sum(rate(checkoutdb_checkout_duration_seconds_count[1m])) > 0.001
        for: 30s
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of checkouts end with 503"}

      - alert: CheckoutdbCheckoutsSlow
        expr: 1 - sum(rate(checkoutdb_checkout_duration_seconds_bucket{le="0.5"}[1m])) / sum(rate(checkoutdb_checkout_duration_seconds_count[1m])) > 0.01
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $value | humanizePercentage }} of checkouts take over 500 ms"}

      - alert: CheckoutdbTransactionsInDoubt
        expr: max by (group) (checkoutdb_group_oldest_in_doubt_seconds and on (instance, group) checkoutdb_group_state{state="leader"} == 1) > 10
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "Group {{ $labels.group }} has a transaction in doubt for {{ $value | humanizeDuration }}"}

      - alert: CheckoutdbStorageError
        expr: checkoutdb_node_storage_error == 1
        for: 15s
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot write to its disk"}

      - alert: CheckoutdbDataDamaged
        expr: checkoutdb_problems{kind=~"damaged_.*",repaired="false"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} has damage that it has not repaired: {{ $labels.kind }}"}

      - alert: CheckoutdbRecoveryStalled
        expr: checkoutdb_problems{kind="recovery_stalled"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The recovery of {{ $labels.group }} on {{ $labels.instance }} makes no progress"}

      - alert: CheckoutdbNodeProblem
        expr: checkoutdb_problems{kind!~"damaged_.*|recovery_stalled",repaired="false"} == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} reports {{ $labels.kind }}"}

      - alert: CheckoutdbProblemRepaired
        expr: checkoutdb_problems{repaired="true"} == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has repaired {{ $labels.kind }}"}

      - alert: CheckoutdbCertificateExpiresToday
        expr: checkoutdb_certificate_expiry_timestamp_seconds - time() < 86400
        labels: {severity: critical}
        annotations: {summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} has expired or expires within a day"}

      - alert: CheckoutdbCertificateExpiresSoon
        expr: checkoutdb_certificate_expiry_timestamp_seconds - time() < 21 * 86400 >= 86400
        labels: {severity: warning}
        annotations: {summary: "The {{ $labels.certificate }} certificate of {{ $labels.instance }} expires within 21 days"}

      - alert: CheckoutdbDiskFilling
        expr: >-
          checkoutdb_disk_free_bytes < 0.15 * checkoutdb_disk_size_bytes
          or checkoutdb_disk_free_bytes and predict_linear(checkoutdb_disk_free_bytes[15m], 2 * 3600) < 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} has {{ $value | humanize1024 }}B of disk space left"}

      - alert: CheckoutdbNodeNotReady
        expr: checkoutdb_node_ready == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Checkouts cannot commit through {{ $labels.instance }}"}

      - alert: CheckoutdbGroupHasNoSpareReplica
        expr: sum by (group) (checkoutdb_group_state{state=~"leader|follower"}) <= 3
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} has {{ $value }} of 5 healthy replicas"}

      - alert: CheckoutdbSheddingLoad
        expr: >-
          sum by (instance) (rate(checkoutdb_checkouts_total{outcome="overloaded"}[1m])) > 0
          or sum by (instance) (rate(checkoutdb_http_requests_total{operation="checkout_batch",outcome="overloaded"}[1m])) > 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} answers checkouts with 429"}

      - alert: CheckoutdbNodeDown
        expr: up{job="checkoutdb"} == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} does not answer scrapes"}

      - alert: CheckoutdbReplicaRecovering
        expr: checkoutdb_group_state{state="recovering"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The replica of {{ $labels.group }} on {{ $labels.instance }} is still recovering"}

      - alert: CheckoutdbFrequentElections
        expr: max by (group) (delta(checkoutdb_group_term[10m]) and on (instance, group) checkoutdb_group_state{state="leader"} == 1) > 5
        labels: {severity: warning}
        annotations: {summary: "Group {{ $labels.group }} had more than 5 elections in 10 minutes"}

      - alert: CheckoutdbCompactionBacklog
        expr: checkoutdb_group_store_runs > 100
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The store of {{ $labels.group }} on {{ $labels.instance }} has {{ $value }} unmerged runs"}

      - alert: CheckoutdbConnectionsNearLimit
        expr: checkoutdb_http_connections / checkoutdb_http_connection_limit > 0.9
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.instance }} uses {{ $value | humanizePercentage }} of its client connections"}

      - alert: CheckoutdbSparesUsedUp
        expr: min by (role, zone) (checkoutdb_topology_spares) == 0
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "Zone {{ $labels.zone }} has no {{ $labels.role }} spare left"}

      - alert: CheckoutdbOperationSlow
        expr: max(checkoutdb_topology_operations) > 0
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "A change of the topology has run for 30 minutes"}

      - alert: CheckoutdbUpgradeNotFinalized
        expr: max(checkoutdb_supported_cluster_version) > max(checkoutdb_cluster_version)
        for: 1d
        labels: {severity: warning}
        annotations: {summary: "A binary has supported cluster version {{ $value }} for a day, but it is not active"}
