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
              description: "The log has no leader, or a shard has no replica. Run `hopcheck status`, and start the nodes that are down."
          - exp_labels: {severity: critical, job: hopcheck-never-seen}
            exp_annotations: *words
