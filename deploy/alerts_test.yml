# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: each limit pages before it is reached, and again when writes are refused
    interval: 1m
    input_series:
      - {series: 'verdict_room_used_ratio{instance="n1",cause="keys"}', values: 0.5x4 0.95x4 1x9}
      - {series: 'verdict_room_used_ratio{instance="n2",cause="outcomes"}', values: 0.5x4 0.95x4 0.5x9}
      - {series: 'verdict_room_used_ratio{instance="n3",cause="disk"}', values: 0.5x4 0.85x4 0.5x9}
      - {series: 'verdict_short_of_room{instance="n1",cause="keys"}', values: 0x9 1x9}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 4m, exp_samples: []}
      - expr: count by (alertname, instance) (ALERTS{severity="page",alertstate="firing"})
        eval_time: 8m
        exp_samples:
          - {labels: '{alertname="VerdictMemoryNearLimit",instance="n1"}', value: 1}
          - {labels: '{alertname="VerdictMemoryNearLimit",instance="n2"}', value: 1}
          - {labels: '{alertname="VerdictDiskNearLimit",instance="n3"}', value: 1}
    alert_rule_test:
      - alertname: VerdictOutOfRoom
        eval_time: 12m
        exp_alerts:
          - exp_labels: {severity: page, instance: n1, cause: keys}
            exp_annotations:
              summary: "n1 has no room (keys), and its groups refuse writes. Reads and releases go on. 'verdict status' says what to do."
              runbook: docs/operations.md#running-out-of-room

  - name: a node that is short only now and then pages too
    interval: 15s
    input_series:
      - {series: 'verdict_short_of_room{instance="n1",cause="outcomes"}', values: 0 1 0 0 1 0 0 1 0}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VerdictOutOfRoom",alertstate="firing"})', eval_time: 2m, exp_samples: [{value: 1}]}

  - name: a disk that something fills is seen hours ahead, and one whose log grows and is cut is not
    interval: 5m
    input_series:
      - {series: 'verdict_disk_free_bytes{instance="filling"}', values: 1e10-3e8x20}
      - {series: 'verdict_disk_free_bytes{instance="steady"}', values: 1e10 9e9 8e9 1e10 9e9 8e9 1e10 9e9 8e9 1e10 9e9 8e9 1e10 9e9 8e9 1e10 9e9 8e9 1e10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="VerdictDiskFillingUp",alertstate="firing"})
        eval_time: 85m
        exp_samples: [{labels: '{instance="filling"}', value: 1}]

  - name: a page comes when every node is down
    interval: 15s
    input_series:
      - {series: 'up{job="verdict",instance="n1"}', values: 1x4 0x80}
    promql_expr_test:
      - {expr: 'count(ALERTS{severity="page",alertstate="firing"})', eval_time: 15m, exp_samples: [{value: 1}]}

  - name: a page comes when all replicas of one group are down, and not when a replica has moved
    interval: 15s
    input_series:
      - {series: 'verdict_replica_leading{instance="n1",group="0"}', values: 1x4 stale}
      - {series: 'verdict_replica_leading{instance="n1",group="1"}', values: 1x4 stale}
      - {series: 'verdict_replica_leading{instance="n2",group="1"}', values: 0x4 1x80}
    promql_expr_test:
      - expr: count by (group) (ALERTS{severity="page",alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{group="0"}', value: 1}]

  - name: verdicts are late only in a bucket that lies wholly past the promise
    interval: 15s
    input_series:
      - {series: 'verdict_election_timeout_seconds{instance="prompt"}', values: 0.2x20}
      - {series: 'verdict_outcome_after_election_seconds_bucket{instance="prompt",le="0.2048"}', values: 0x20}
      - {series: 'verdict_outcome_after_election_seconds_bucket{instance="prompt",le="0.4096"}', values: 0x4 100x15}
      - {series: 'verdict_outcome_after_election_seconds_bucket{instance="prompt",le="+Inf"}', values: 0x4 100x15}
      - {series: 'verdict_election_timeout_seconds{instance="late"}', values: 0.2x20}
      - {series: 'verdict_outcome_after_election_seconds_bucket{instance="late",le="0.4096"}', values: 0x20}
      - {series: 'verdict_outcome_after_election_seconds_bucket{instance="late",le="0.8192"}', values: 0x4 100x15}
      - {series: 'verdict_outcome_after_election_seconds_bucket{instance="late",le="+Inf"}', values: 0x4 100x15}
    promql_expr_test:
      - {expr: count by (instance) (ALERTS), eval_time: 4m, exp_samples: [{labels: '{instance="late"}', value: 1}]}

  - name: a backup is old only if no node knows of a newer one
    interval: 1m
    input_series:
      - {series: 'verdict_backup_age_seconds{instance="n1"}', values: 100000x10}
      - {series: 'verdict_backup_age_seconds{instance="n2"}', values: 60x2 100000x7}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VerdictBackupIsOld"})', eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="VerdictBackupIsOld"})', eval_time: 6m, exp_samples: [{labels: '{}', value: 1}]}
