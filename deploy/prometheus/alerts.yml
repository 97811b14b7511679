# Alerts about the service itself.
groups:
  - name: hopcheck
    rules:
      - alert: HopcheckCannotJudge
        # Only a leader has this metric. So a job also counts if it lacks it, and is named so or has had a node within a day.
        # A leader stays one while most of the log's nodes can't write, but acknowledges nothing.
        expr: >-
          max by (job) (hopcheck_cluster_ready) == 0
          or (max by (job) (max_over_time(hopcheck_ready[1d])) unless max by (job) (hopcheck_cluster_ready)) and on (job) up
          or max by (job) (up{job=~"hopcheck.*"}) unless max by (job) (hopcheck_cluster_ready)
          or absent(hopcheck_cluster_ready) unless on () up{job=~"hopcheck.*"}
          or 2 * sum by (job) (1 - hopcheck_log_disk_trouble) <= count by (job) (max by (job, node) (hopcheck_node_up{role="log"}))
          and max by (job) (hopcheck_log_disk_trouble) == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The cluster gives no verdicts"
          description: "The log has no leader or too few nodes that can write, or a shard has no replica. Run `hopcheck status`, and start the nodes that are down."
      - alert: HopcheckDiskTrouble
        expr: hopcheck_log_disk_trouble == 1
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} can't write its log"
          description: "Free space on its disk. Its /readyz has the error."
      - alert: HopcheckWrongVerdict
        expr: hopcheck_verifier_rechecked_total{outcome="different"} > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found a new fault in a change that it had judged safe"
          description: "This is a bug in hopcheck. Its log has the position and the witness. Restart it to clear this alert."
      - alert: HopcheckPanicked
        expr: hopcheck_contained_panics > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} met a bug of its own, so a change may be unjudged or a page missing"
          description: "Its log has the panic. Look for `too_complex` verdicts. Restart it to clear this alert."
      - alert: HopcheckCannotPage
        expr: max by (job) (hopcheck_cluster_failing_webhooks) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "A webhook isn't taking hopcheck's alerts"
          description: "Faults may page no one. `hopcheck alerts` names it, and says why."
      - alert: HopcheckNodeDown
        expr: max by (job, node, role) (hopcheck_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.node }} is down or catching up"
          description: "One more failure may stop the cluster. Start the node again."
      - alert: HopcheckNodeNotReady
        expr: hopcheck_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} runs but can't do its job"
          description: "Its /readyz says why."
      - alert: HopcheckShortOfReplicas
        expr: max by (job) (hopcheck_cluster_redundant) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A log node is down, or a shard is short of replicas"
          description: "Start the nodes that are down, or add a verifier."
      - alert: HopcheckSlowVerdicts
        expr: histogram_quantile(0.99, sum by (job, le) (rate(hopcheck_wait_seconds_bucket[5m]))) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The 99th-percentile wait is over 100 ms"
          description: "Look for a busy replica, a slow disk, or changes that are held."
      - alert: HopcheckManyUnknown
        expr: sum by (job) (rate(hopcheck_verdicts_total{result="unknown"}[5m])) > 0.01 * sum by (job) (rate(hopcheck_verdicts_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Over 1% of answers are unknown"
          description: "`hopcheck watch` gives their reasons."
      - alert: HopcheckElections
        expr: max by (job) (changes(hopcheck_log_term[10m])) > 3
        labels: {severity: warning}
        annotations:
          summary: "The log keeps changing its leader"
          description: "Check the network between the log nodes, and their disks and processors."
      - alert: HopcheckBusyReplica
        expr: max by (job, shard, verifier) (hopcheck_replica_load) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Shard {{ $labels.shard }} fills a core on {{ $labels.verifier }}"
          description: "Add a verifier, so that the shard can be split."
      - alert: HopcheckGatewayFull
        expr: hopcheck_gateway_spare_connections == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no room for more switches"
          description: "Raise its limit on open files, or add a gateway."
      - alert: HopcheckHeldChanges
        expr: max by (job) (hopcheck_cluster_held_changes) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Changes have been held for five minutes"
          description: "`hopcheck status` says what each waits for."
      - alert: HopcheckBlindSpots
        expr: max by (job) (hopcheck_cluster_blind_spots) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some switches' tables are unknown"
          description: "The gate passes nothing that depends on them. `hopcheck status` names them."
      - alert: HopcheckUnmodelledRules
        expr: max by (job) (hopcheck_cluster_unmodelled_switches) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some switches have rules that can't be checked"
          description: "Traffic that meets one may be lost with no finding. `hopcheck export` has each, as `set_unmodelled`."
      - alert: HopcheckWrongClocks
        expr: max by (job) (hopcheck_cluster_wrong_clocks) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Some switches have a wrong clock"
          description: "`hopcheck status` names them."
