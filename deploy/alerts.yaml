# Prometheus alert rules for one cluster. docs/operate/monitor.md says what to do about each.
groups:
  - name: hollowbrook
    rules:
      - alert: HollowbrookCatalogHasNoLeader
        expr: absent(hollowbrook_catalog_is_leader == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: The catalog has no leader. Routes cannot change, and hot ranges are not split.
      - alert: HollowbrookGroupHasNoLeader
        expr: max by (group) (hollowbrook_catalog_group_has_leader) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} reports no leader, so its keys may be unavailable."
      - alert: HollowbrookGroupWaitsForOperator
        expr: max by (group, members, command) (hollowbrook_replica_waits_for_operator{command!="hollowbrook clock accept"}) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} (0 is the catalog) waits for {{ or $labels.members \"its data\" }}."
          description: Start what is missing. If it is gone for good, run "{{ $labels.command }}".
      - alert: HollowbrookRecoveryUnfinished
        expr: max(hollowbrook_catalog_needs_recovery) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: A forced recovery has not ended.
          description: A forced group serves nothing, and a forced catalog changes no route. "hollowbrook status" names the command.
      - alert: HollowbrookClockUnconfirmed
        expr: max(hollowbrook_replica_waits_for_operator{command="hollowbrook clock accept"}) == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: After a reboot of all machines, nothing confirms the wall clocks. The cluster serves nothing.
          description: Correct the clocks. If they are right, run "hollowbrook clock accept".
      - alert: HollowbrookProcessDown
        expr: up{job="hollowbrook"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: HollowbrookReplicaSuspect
        expr: max(hollowbrook_catalog_replicas{state="recovering"}) > 0 or hollowbrook_node_is_suspect == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: A replica has not caught up since its start. Its group tolerates no further failure.
      - alert: HollowbrookReplicaDown
        expr: max(hollowbrook_catalog_replicas{state="down"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} replicas are down and have not been replaced."
      - alert: HollowbrookReplicasDiffer
        expr: hollowbrook_node_scrub_mismatch == 1
        labels: {severity: page}
        annotations:
          summary: "The replicas of the group that {{ $labels.instance }} leads hold different data."
      - alert: HollowbrookReplicaDiverged
        expr: increase(hollowbrook_node_scrub_divergences_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} differed from the other replicas of its group, and is rebuilt."
      - alert: HollowbrookClockSkew
        expr: abs(hollowbrook_node_log_time_skew_seconds) > 10 or abs(hollowbrook_catalog_log_time_skew_seconds) > 10
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "The time that expires keys is {{ $value }} s from the wall clock of {{ $labels.instance }}."
          description: Correct that clock. If the wall clocks are right, run "hollowbrook clock accept".
      - alert: HollowbrookHandoffStuck
        expr: max(hollowbrook_catalog_oldest_handoff_age_seconds) > 600
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A route has been moving for over ten minutes.
      - alert: HollowbrookTransactionStuck
        expr: hollowbrook_node_abandoned_transactions > 0 and hollowbrook_node_is_leader == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot end abandoned transactions, so some keys may stay locked."
      - alert: HollowbrookShedding
        expr: rate(hollowbrook_node_refused_operations_total{status="overloaded"}[1m]) > 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} keeps shedding operations."
      - alert: HollowbrookRepeatedSkips
        expr: sum by (reason) (rate(hollowbrook_catalog_decisions_total{action="skip"}[2m])) > 0.5
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The scheduler keeps skipping a route, with the reason {{ $labels.reason }}."
      - alert: HollowbrookSlowOperations
        expr: histogram_quantile(0.99, rate(hollowbrook_node_batch_latency_seconds_bucket[1m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} needs over 100 ms for 1% of its batches."
      - alert: HollowbrookReplicaRestarting
        expr: increase(hollowbrook_node_replica_failures_total[10m]) > 2
        labels: {severity: warning}
        annotations:
          summary: "The replica on {{ $labels.instance }} keeps failing."
      - alert: HollowbrookWritesRefused
        expr: hollowbrook_node_writes_refused_for_disk == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk."
      - alert: HollowbrookArchiveLag
        expr: max(hollowbrook_catalog_archive_lag_seconds) > 60
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The archive lacks the last {{ $value | humanizeDuration }}."
      - alert: HollowbrookStandbyLag
        expr: max(hollowbrook_catalog_standby_lag_seconds) > 30
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The standby lacks the last {{ $value | humanizeDuration }}."
      - alert: HollowbrookNoSpares
        expr: max(hollowbrook_catalog_spare_nodes) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No spare is usable, so a replica that fails is not replaced.
      - alert: HollowbrookMisplacedGroup
        expr: max(hollowbrook_catalog_misplaced_groups) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} groups have replicas that share a host or a zone."
      - alert: HollowbrookGatewayFull
        expr: >-
          hollowbrook_gateway_memory_bytes > 0.75 * hollowbrook_gateway_memory_limit_bytes
          or rate(hollowbrook_gateway_disconnects_total{reason="connection_limit"}[1m]) > 0
          or rate(hollowbrook_gateway_relay_refusals_total[1m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is at its limit of memory, connections or CPU."
      - alert: HollowbrookGatewayCommandsFail
        expr: >-
          sum by (instance) (rate(hollowbrook_gateway_failures_total[1m]))
          > 0.01 * sum by (instance) (rate(hollowbrook_gateway_commands_total[1m]))
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Over 1% of the Redis commands on {{ $labels.instance }} fail."
      - alert: HollowbrookCertificateExpiresSoon
        expr: hollowbrook_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 30 days."
      - alert: HollowbrookDiskLow
        expr: hollowbrook_node_disk_free_bytes / hollowbrook_node_disk_total_bytes < 0.15 or max(hollowbrook_catalog_max_disk_used_ratio) > 0.85
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A node has less than 15% of its disk free.
