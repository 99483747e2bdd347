# Run with: promtool test rules monitoring/alerts-test.yml
rule_files: [alerts.yml]
evaluation_interval: 30s
tests:
  - name: one isolated node that sees its peers as DOWN raises no cluster-wide alert
    interval: 30s
    input_series:
      - {series: 'lumen_nodes{job="lumen", instance="a", state="DOWN"}', values: 2x10}
      - {series: 'lumen_nodes{job="lumen", instance="b", state="DOWN"}', values: 0x10}
      - {series: 'lumen_nodes{job="lumen", instance="c", state="DOWN"}', values: 0x10}
    alert_rule_test:
      - {eval_time: 4m, alertname: LumenNodeDown, exp_alerts: []}
  - name: partitions without a quorum are critical, unless only an isolated node reports them
    interval: 30s
    input_series:
      - {series: 'lumen_partitions{job="lumen", instance="a", state="unavailable"}', values: 16384x10}
      - {series: 'lumen_partitions{job="lumen", instance="b", state="unavailable"}', values: 0x4 164x5}
      - {series: 'lumen_partitions{job="lumen", instance="c", state="unavailable"}', values: 0x4 164x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: LumenPartitionsUnavailable, exp_alerts: []}
      - eval_time: 4m
        alertname: LumenPartitionsUnavailable
        exp_alerts:
          - exp_labels: {job: lumen, severity: critical}
            exp_annotations: {summary: "164 of 16384 partitions have no quorum; 'lumen status' names the nodes."}
  - name: a ring change is stuck after 20 minutes, also on a target that is first scraped during it
    interval: 30s
    input_series:
      - {series: 'lumen_ring_changing{instance="a"}', values: _x39 1x50}
      - {series: 'lumen_ring_epoch{instance="a"}', values: _x39 2x50}
    alert_rule_test:
      - {eval_time: 38m, alertname: LumenRingChangeStuck, exp_alerts: []}
      - eval_time: 41m
        alertname: LumenRingChangeStuck
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "A ring change does not finish, as seen by a."}
  - name: one meter that has reset its sequence raises an alert, and one replay or late packets do not
    interval: 30s
    input_series:
      - {series: 'lumen_blocked_writes_total{job="lumen-reset", outcome="SUPERSEDED"}', values: 0+2x80}
      - {series: 'lumen_writes_total{job="lumen-late", outcome="SUPERSEDED"}', values: 0+2x80}
      - {series: 'lumen_blocked_writes_total{job="lumen-replay", outcome="SUPERSEDED"}', values: 0 90000x79}
    alert_rule_test:
      - eval_time: 35m
        alertname: LumenWritesSuperseded
        exp_alerts:
          - exp_labels: {job: lumen-reset, severity: warning}
            exp_annotations: {summary: "Writes keep being SUPERSEDED, so a meter may have reset its sequence."}
  - name: superseded writes are no failures, and timeouts are
    interval: 30s
    input_series:
      - {series: 'lumen_writes_total{job="lumen", outcome="SAVED"}', values: 0+490x30}
      - {series: 'lumen_writes_total{job="lumen", outcome="SUPERSEDED"}', values: 0+500x30}
      - {series: 'lumen_writes_total{job="lumen", outcome="TIMEOUT"}', values: 0x10 10+10x19}
    alert_rule_test:
      - {eval_time: 5m, alertname: LumenWritesFailing, exp_alerts: []}
      - eval_time: 12m
        alertname: LumenWritesFailing
        exp_alerts:
          - exp_labels: {job: lumen, severity: critical}
            exp_annotations: {summary: "1% of the writes fail."}
  - name: a certificate raises an alert before it expires, and another once the scrapes fail
    interval: 1m
    input_series:
      - {series: 'lumen_certificate_expiry_timestamp_seconds{instance="a"}', values: 600x10 stale}
      - {series: 'lumen_problems{instance="a", problem="CERTIFICATE_EXPIRING"}', values: 1x10 stale}
    alert_rule_test:
      - {eval_time: 5m, alertname: LumenCertificateExpired, exp_alerts: []}
      - eval_time: 5m
        alertname: LumenNodeProblem
        exp_alerts:
          - exp_labels: {instance: a, problem: CERTIFICATE_EXPIRING, severity: warning}
            exp_annotations: {summary: "a has the problem CERTIFICATE_EXPIRING; 'lumen status' gives the remedy."}
      - eval_time: 1h
        alertname: LumenCertificateExpired
        exp_alerts:
          - exp_labels: {instance: a, severity: critical}
            exp_annotations: {summary: "The certificate of a has expired."}
  - name: writes that stop raise an alert until they resume, and a cluster that never had any raises none
    interval: 30s
    input_series:
      - {series: 'lumen_writes_total{job="lumen"}', values: 0+100x10 1000x20 1100+100x10}
      - {series: 'lumen_writes_total{job="lumen-unused"}', values: 0x42}
    alert_rule_test:
      - eval_time: 11m
        alertname: LumenWritesStopped
        exp_alerts:
          - exp_labels: {job: lumen, severity: critical}
            exp_annotations: {summary: "The cluster no longer receives writes."}
      - {eval_time: 18m, alertname: LumenWritesStopped, exp_alerts: []}
  - name: the loss of every node is critical, and the loss of all but one raises no such alert
    interval: 30s
    input_series:
      - {series: 'up{job="lumen", instance="a"}', values: 1x4 0x20}
      - {series: 'up{job="lumen", instance="b"}', values: 1x10 0x14}
      - {series: 'lumen_writes_total{job="lumen", instance="b"}', values: 0+100x10 stale}
    alert_rule_test:
      - {eval_time: 5m, alertname: LumenClusterUnreachable, exp_alerts: []}
      - eval_time: 7m
        alertname: LumenClusterUnreachable
        exp_alerts:
          - exp_labels: {job: lumen, severity: critical}
            exp_annotations: {summary: "No node of the cluster answers scrapes."}
      - eval_time: 11m
        alertname: LumenWritesStopped
        exp_alerts:
          - exp_labels: {job: lumen, severity: critical}
            exp_annotations: {summary: "The cluster no longer receives writes."}
  - name: a member that is no target raises an alert, also if a node outside the ring is scraped instead
    interval: 1m
    input_series:
      - {series: 'lumen_ring_members{job="lumen", instance="a"}', values: 3x30}
      - {series: 'lumen_ring_members{job="lumen", instance="b"}', values: 3x30}
      - {series: 'lumen_ring_members{job="lumen", instance="c"}', values: 3x30}
      - {series: 'lumen_in_ring{job="lumen", instance="a"}', values: 1x30}
      - {series: 'lumen_in_ring{job="lumen", instance="c"}', values: 0x15 1x14}
    alert_rule_test:
      - {eval_time: 9m, alertname: LumenMembersNotScraped, exp_alerts: []}
      - eval_time: 11m
        alertname: LumenMembersNotScraped
        exp_alerts:
          - exp_labels: {job: lumen, severity: warning}
            exp_annotations: {summary: "Ring members that are not scraped: 1."}
      - {eval_time: 17m, alertname: LumenMembersNotScraped, exp_alerts: []}
  - name: a discovery that yields no target is critical
    interval: 1m
    input_series:
      - {series: 'up{job="other", instance="a"}', values: 1x20}
      - {series: 'up{job="lumen", instance="a"}', values: _x10 1x10}
    alert_rule_test:
      - eval_time: 6m
        alertname: LumenNoTargets
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Prometheus has no target in any job whose name begins with lumen."}
      - {eval_time: 11m, alertname: LumenNoTargets, exp_alerts: []}
  - name: a token raises one alert for all nodes 14 days before it expires, and another when it has
    interval: 1m
    input_series:
      - {series: 'lumen_token_expiry_timestamp_seconds{job="lumen", instance="a", principal="billing"}', values: 600x20}
      - {series: 'lumen_token_expiry_timestamp_seconds{job="lumen", instance="b", principal="billing"}', values: 600x20}
      - {series: 'lumen_token_expiry_timestamp_seconds{job="lumen", instance="a", principal="outage"}', values: 1296000x20}
    alert_rule_test:
      - {eval_time: 5m, alertname: LumenTokenExpired, exp_alerts: []}
      - eval_time: 5m
        alertname: LumenTokenExpiring
        exp_alerts:
          - exp_labels: {job: lumen, principal: billing, severity: warning}
            exp_annotations: {summary: "The token billing expires in 5m 0s."}
      - {eval_time: 10m, alertname: LumenTokenExpiring, exp_alerts: []}
      - eval_time: 10m
        alertname: LumenTokenExpired
        exp_alerts:
          - exp_labels: {job: lumen, principal: billing, severity: critical}
            exp_annotations: {summary: "The token billing has expired."}
  - name: a meter that is stale every 15 minutes raises an alert, one late resend does not, and neither is a failure
    interval: 1m
    input_series:
      - {series: 'lumen_blocked_writes_total{job="lumen-stale", outcome="STALE_GENERATION"}', values: 0 1x14 2x14 3x14}
      - {series: 'lumen_writes_total{job="lumen-late", outcome="STALE_GENERATION"}', values: 0 1x9 2x34}
      - {series: 'lumen_blocked_writes_total{job="lumen-resend", outcome="STALE_GENERATION"}', values: 0 5x44}
    alert_rule_test:
      - {eval_time: 20m, alertname: LumenStaleGenerations, exp_alerts: []}
      - eval_time: 27m
        alertname: LumenStaleGenerations
        exp_alerts:
          - exp_labels: {job: lumen-stale, severity: warning}
            exp_annotations: {summary: "Writes keep being refused as STALE_GENERATION, so a meter's readings are not stored."}
    promql_expr_test:
      - {eval_time: 2m, expr: 'ALERTS{alertname="LumenWritesFailing"}', exp_samples: []}
  - name: damage that a start found raises an alert for a day
    interval: 1m
    input_series:
      - {series: 'lumen_log_damage_total{instance="a"}', values: 1x1500}
      - {series: 'process_start_time_seconds{instance="a"}', values: 0x1500}
    alert_rule_test:
      - eval_time: 2m
        alertname: LumenDiskDamage
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a found damaged data on its disk."}
      - {eval_time: 1450m, alertname: LumenDiskDamage, exp_alerts: []}
  - name: a lost audit entry raises an alert
    interval: 1m
    input_series:
      - {series: 'lumen_audit_dropped_entries_total{instance="a"}', values: 0x5 1x5}
    alert_rule_test:
      - {eval_time: 4m, alertname: LumenAuditEntriesDropped, exp_alerts: []}
      - eval_time: 8m
        alertname: LumenAuditEntriesDropped
        exp_alerts:
          - exp_labels: {instance: a, severity: warning}
            exp_annotations: {summary: "a could not write entries to its audit log."}
  - name: a cut-off that has failed, or does not close, raises an alert
    interval: 1m
    input_series:
      - {series: 'lumen_cutoffs{job="lumen", state="closed"}', values: 2x40}
      - {series: 'lumen_cutoffs{job="lumen", state="failed"}', values: 0x30 1x10}
      - {series: 'lumen_cutoff_overdue_seconds{job="lumen"}', values: 0+60x40}
    alert_rule_test:
      - {eval_time: 20m, alertname: LumenCutoffFailed, exp_alerts: []}
      - {eval_time: 20m, alertname: LumenCutoffOverdue, exp_alerts: []}
      - eval_time: 35m
        alertname: LumenCutoffFailed
        exp_alerts:
          - exp_labels: {job: lumen, severity: critical}
            exp_annotations: {summary: "A billing cut-off has failed; 'lumen cutoff list' names the cause."}
      - eval_time: 35m
        alertname: LumenCutoffOverdue
        exp_alerts:
          - exp_labels: {job: lumen, severity: critical}
            exp_annotations: {summary: "A billing cut-off has been due to close for over 30 minutes."}

  - name: a restore without the schedule raises an alert, and a cluster that never had one does not
    interval: 1m
    input_series:
      - {series: 'lumen_cutoff_daily_scheduled{job="lumen", instance="old"}', values: 1x30}
      - {series: 'lumen_cutoff_daily_scheduled{job="lumen", instance="new"}', values: _x120 0x30}
      - {series: 'lumen_cutoff_daily_scheduled{job="lumen-other", instance="a"}', values: 0x150}
    alert_rule_test:
      - {eval_time: 20m, alertname: LumenCutoffMissing, exp_alerts: []}
      - eval_time: 130m
        alertname: LumenCutoffMissing
        exp_alerts:
          - exp_labels: {job: lumen, severity: critical}
            exp_annotations: {summary: "The next daily billing cut-off is not scheduled; see 'lumen cutoff list'."}

  - name: a table that has outgrown the cut-offs, and readings after a closing, raise alerts
    interval: 1m
    input_series:
      - {series: 'lumen_cutoff_capacity_exceeded{job="lumen", instance="a"}', values: 0x20 1x20}
      - {series: 'lumen_cutoff_late_writes_total{job="lumen", instance="a"}', values: 5x20 7x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: LumenCutoffCapacityExceeded, exp_alerts: []}
      - {eval_time: 20m, alertname: LumenCutoffLateReadings, exp_alerts: []}
      - eval_time: 35m
        alertname: LumenCutoffCapacityExceeded
        exp_alerts:
          - exp_labels: {job: lumen, instance: a, severity: critical}
            exp_annotations: {summary: "a lacks the memory or disk space for the coming cut-offs."}
      - eval_time: 35m
        alertname: LumenCutoffLateReadings
        exp_alerts:
          - exp_labels: {job: lumen, severity: warning}
            exp_annotations: {summary: "Readings have arrived after the closing of the billing cut-off that should have them."}
