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
  - name: a second rack with a DOWN node is critical
    interval: 30s
    input_series:
      - {series: 'lumen_rack_down_nodes{job="lumen", instance="a", peer_rack="r0"}', values: 5x10}
      - {series: 'lumen_rack_down_nodes{job="lumen", instance="a", peer_rack="r1"}', values: 0x4 1x5}
    alert_rule_test:
      - {eval_time: 2m, alertname: LumenTwoRacksAffected, exp_alerts: []}
      - eval_time: 4m
        alertname: LumenTwoRacksAffected
        exp_alerts:
          - exp_labels: {job: lumen, severity: critical}
            exp_annotations: {summary: "Nodes are DOWN in 2 racks, so some keys may have no quorum."}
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
