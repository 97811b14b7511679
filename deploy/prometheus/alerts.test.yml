# Run with `promtool test rules alerts.test.yml`.
rule_files: [alerts.yml]
tests:
  - name: a cluster without a leader pages beside a healthy one
    interval: 1m
    input_series:
      - {series: 'up{job="healthy"}', values: 1x20}
      - {series: 'hopcheck_ready{job="healthy"}', values: 1x20}
      - {series: 'hopcheck_cluster_ready{job="healthy"}', values: 1x20}
      - {series: 'up{job="dead"}', values: 1 1 0x18}
      - {series: 'hopcheck_ready{job="dead"}', values: 1 1 stale}
      - {series: 'hopcheck_cluster_ready{job="dead"}', values: 1 1 stale}
      - {series: 'up{job="hopcheck-never-seen"}', values: 0x20}
      - {series: 'up{job="no-longer-scraped"}', values: 1 1 stale}
      - {series: 'hopcheck_ready{job="no-longer-scraped"}', values: 1 1 stale}
      - {series: 'up{job="another-service"}', values: 0x20}
    alert_rule_test:
      - alertname: HopcheckCannotJudge
        eval_time: 15m
        exp_alerts:
          - exp_labels: {severity: critical, job: dead}
            exp_annotations: &words
              summary: "The cluster gives no verdicts"
              description: "The log has no leader or too few nodes that can write, or a shard has no replica. Run `hopcheck status`, and start the nodes that are down."
          - exp_labels: {severity: critical, job: hopcheck-never-seen}
            exp_annotations: *words
  - name: a leader pages once most of its log's nodes can't write
    interval: 1m
    input_series:
      - {series: 'hopcheck_cluster_ready{job="j"}', values: 1x20}
      - {series: 'hopcheck_node_up{job="j", role="log", node="log1"}', values: 1x20}
      - {series: 'hopcheck_node_up{job="j", role="log", node="log2"}', values: 1x20}
      - {series: 'hopcheck_node_up{job="j", role="log", node="log3"}', values: 1x20}
      - {series: 'hopcheck_node_up{job="j", role="verifier", node="verifier1"}', values: 1x20}
      - {series: 'hopcheck_log_disk_trouble{job="j", instance="log1"}', values: 0x20}
      - {series: 'hopcheck_log_disk_trouble{job="j", instance="log2"}', values: 1x20}
      - {series: 'hopcheck_log_disk_trouble{job="j", instance="log3"}', values: 0x5 1x5 0x2 stale}
    alert_rule_test:
      - {alertname: HopcheckCannotJudge, eval_time: 5m, exp_alerts: []}
      - alertname: HopcheckCannotJudge
        eval_time: 10m
        exp_alerts: &paged
          - {exp_labels: {severity: critical, job: j}, exp_annotations: *words}
      - {alertname: HopcheckCannotJudge, eval_time: 13m, exp_alerts: []}
      - {alertname: HopcheckCannotJudge, eval_time: 19m, exp_alerts: *paged}
