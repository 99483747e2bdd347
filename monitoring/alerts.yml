# Prometheus alert rules for Lumen; docs/operations/monitoring.md says what to do about each.
# Scrape each cluster as one job whose name begins with "lumen". Every node reports its own view of
# the cluster, so cluster-wide rules take the median over the nodes: one isolated node raises none.
groups:
  - name: lumen-availability
    rules:
      - alert: LumenScrapeFailed
        expr: up{job=~"lumen.*"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer scrapes."
      # The rules that read the nodes' own metrics have no result once all of them are absent.
      - alert: LumenClusterUnreachable
        expr: max by (job) (up{job=~"lumen.*"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No node of the cluster answers scrapes."
      # Without a target there is no "up", as when Prometheus starts while every discovery URL fails.
      - alert: LumenNoTargets
        expr: absent(up{job=~"lumen.*"})
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "Prometheus has no target in any job whose name begins with lumen."
      # Release 0.3.0 has no lumen_in_ring, so a scraped node is a member unless it says otherwise.
      - alert: LumenMembersNotScraped
        expr: >
          quantile by (job) (0.5, lumen_ring_members > 0)
          - count by (job) (lumen_ring_members unless lumen_in_ring == 0) >= 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Ring members that are not scraped: {{ $value }}."
      - alert: LumenNodeDown
        expr: quantile by (job) (0.5, lumen_nodes{state="DOWN"}) >= 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Nodes that are DOWN: {{ $value }}."
      - alert: LumenPartitionsUnavailable
        expr: quantile by (job) (0.5, lumen_partitions{state="unavailable"}) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} of 16384 partitions have no quorum; 'lumen status' names the nodes."
      - alert: LumenPartitionsFull
        expr: quantile by (job) (0.5, lumen_full_partitions) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} of 16384 partitions refuse new keys."
      - alert: LumenPartitionsDegraded
        expr: quantile by (job) (0.5, lumen_partitions{state="degraded"}) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} of 16384 partitions have fewer than three healthy homes."
      - alert: LumenNodeProblem
        expr: lumen_problems == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has the problem {{ $labels.problem }}; 'lumen status' gives the remedy."
      # From the peers' view, because the fault may also stop the scrapes of the node itself.
      - alert: LumenNodeSlow
        expr: quantile by (job) (0.5, lumen_nodes{state="SLOW"}) >= 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Nodes that miss copies: {{ $value }}; 'lumen status' gives the cause."
      - alert: LumenNodeEvicted
        expr: quantile by (job) (0.5, lumen_evicted_nodes) >= 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "Evicted nodes that have neither rejoined nor been removed: {{ $value }}."
      - alert: LumenWritesFailing
        expr: >
          sum by (job) (rate(lumen_writes_total{outcome=~"UNAVAILABLE|OVERLOADED|TIMEOUT"}[2m]))
          / sum by (job) (rate(lumen_writes_total[2m])) > 0.001
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the writes fail."
      # Writers that cannot connect, or have failed for good, report no failed writes.
      - alert: LumenWritesStopped
        expr: >
          sum by (job) (rate(lumen_writes_total[6h])) > 0
          unless sum by (job) (rate(lumen_writes_total[2m])) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "The cluster no longer receives writes."
      # The last value, because an expired certificate also stops the scrapes.
      - alert: LumenCertificateExpired
        expr: last_over_time(lumen_certificate_expiry_timestamp_seconds[1d]) < time()
        labels: {severity: critical}
        annotations:
          summary: "The certificate of {{ $labels.instance }} has expired."
      - alert: LumenTokenExpiring
        expr: min by (job, principal) (lumen_token_expiry_timestamp_seconds) - time() > 0 < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The token {{ $labels.principal }} expires in {{ $value | humanizeDuration }}."
      - alert: LumenTokenExpired
        expr: min by (job, principal) (lumen_token_expiry_timestamp_seconds) <= time()
        labels: {severity: critical}
        annotations:
          summary: "The token {{ $labels.principal }} has expired."
      - alert: LumenReadsFailing
        expr: >
          sum by (job) (rate(lumen_reads_failed_total[2m]))
          > 0.001 * sum by (job) (rate(lumen_reads_total[2m]))
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanize }} reads per second fail."
      - alert: LumenNodeNotVoting
        expr: lumen_voting == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but does not vote; its status page says why."
      - alert: LumenRingChangeStuck
        expr: min_over_time(lumen_ring_changing[15m]) == 1 and changes(lumen_ring_epoch[15m]) == 0 and last_over_time(lumen_ring_changing[15m] offset 15m)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A ring change does not finish, as seen by {{ $labels.instance }}."
  - name: lumen-capacity
    rules:
      - alert: LumenWriteLatencyHigh
        expr: histogram_quantile(0.99, sum by (job, le) (rate(lumen_write_latency_seconds_bucket[5m]))) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Write p99 is {{ $value | humanizeDuration }}."
      - alert: LumenDiskSlow
        expr: histogram_quantile(0.99, rate(lumen_commit_latency_seconds_bucket[5m])) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Commit p99 on {{ $labels.instance }} is {{ $value | humanizeDuration }}."
      - alert: LumenDiskFull
        expr: lumen_disk_full == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} has no disk space for its log."
      # What a start finds is in the first sample of its process, so it may be no increase.
      - alert: LumenDiskDamage
        expr: >
          increase(lumen_log_damage_total[1d]) > 0
          or (lumen_log_damage_total > 0 and time() - process_start_time_seconds < 86400)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found damaged data on its disk."
      - alert: LumenAuditEntriesDropped
        expr: increase(lumen_audit_dropped_entries_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not write entries to its audit log."
      - alert: LumenTableAlmostFull
        expr: lumen_table_memory_bytes / lumen_table_memory_limit_bytes > 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The table of {{ $labels.instance }} is {{ $value | humanizePercentage }} full."
      - alert: LumenThirdCopyMissing
        expr: >
          sum by (job) (rate(lumen_replica_writes_dropped_total[5m]))
          > 0.001 * sum by (job) (rate(lumen_replica_writes_total[5m]))
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanize }} replica writes per second are left to repair."
  - name: lumen-meters
    rules:
      # One late resend raises none of these two; a meter that reports every 15 minutes does.
      - alert: LumenWritesSuperseded
        expr: sum by (job) (rate(lumen_blocked_writes_total{outcome="SUPERSEDED"}[20m])) > 0
        for: 25m
        labels: {severity: warning}
        annotations:
          summary: "Writes keep being SUPERSEDED, so a meter may have reset its sequence."
      - alert: LumenStaleGenerations
        expr: sum by (job) (rate(lumen_blocked_writes_total{outcome="STALE_GENERATION"}[20m])) > 0
        for: 25m
        labels: {severity: warning}
        annotations:
          summary: "Writes keep being refused as STALE_GENERATION, so a meter's readings are not stored."
      - alert: LumenSequenceConflicts
        expr: sum by (job) (rate(lumen_writes_total{outcome="CONFLICT"}[10m])) > 0
        for: 15m
        labels: {severity: info}
        annotations:
          summary: "Meters keep reusing sequence numbers with different values."
      - alert: LumenCutoffFailed
        expr: max by (job) (lumen_cutoffs{state="failed"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "A billing cut-off has failed; 'lumen cutoff list' names the cause."
      # The history also shows a schedule that a restore into a new cluster has omitted.
      - alert: LumenCutoffMissing
        expr: >-
          max by (job) (lumen_cutoff_daily_scheduled) == 0
          and max_over_time((max by (job) (lumen_cutoff_daily_scheduled))[3d:10m]) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The next daily billing cut-off is not scheduled; see 'lumen cutoff list'."
      - alert: LumenCutoffCapacityExceeded
        expr: lumen_cutoff_capacity_exceeded == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} lacks the memory or disk space for the coming cut-offs."
      - alert: LumenCutoffOverdue
        expr: quantile by (job) (0.5, lumen_cutoff_overdue_seconds) > 1800
        labels: {severity: critical}
        annotations:
          summary: "A billing cut-off has been due to close for over 30 minutes."
      - alert: LumenCutoffLateReadings
        expr: sum by (job) (increase(lumen_cutoff_late_writes_total[1h])) > 0
        labels: {severity: warning}
        annotations:
          summary: "Readings have arrived after the closing of the billing cut-off that should have them."
