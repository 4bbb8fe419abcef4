# promtool test rules deploy/alerts_test.yml
rule_files: [alerts.yml]
evaluation_interval: 15s
tests:
  - name: each limit pages before it is reached, and again when writes are refused
    interval: 1m
    input_series:
      - {series: 'up{job="verdict",instance="n2"}', values: 1x80}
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
              runbook: docs/monitoring.md#verdictoutofroom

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
      - {series: 'up{job="verdict",instance="n2"}', values: 1x80}
      - {series: 'verdict_replica_leading{instance="n1",group="0"}', values: 1x4 stale}
      - {series: 'verdict_replica_leading{instance="n1",group="1"}', values: 1x4 stale}
      - {series: 'verdict_replica_leading{instance="n2",group="1"}', values: 0x4 1x80}
    promql_expr_test:
      - expr: count by (group) (ALERTS{severity="page",alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{group="0"}', value: 1}]
      - {expr: 'count(ALERTS{alertname="VerdictGroupHasNoReplicaUp"})', eval_time: 15m, exp_samples: [{value: 1}]}

  - name: verdicts are late only in a bucket that lies wholly past the promise
    interval: 15s
    input_series:
      - {series: 'up{job="verdict",instance="n2"}', values: 1x80}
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
      - {expr: 'count(ALERTS{alertname="VerdictSlowOutcomesAfterElection"})', eval_time: 4m, exp_samples: [{value: 1}]}

  - name: a backup is old only if no node knows of a newer one
    interval: 1m
    input_series:
      - {series: 'verdict_backup_age_seconds{instance="n1"}', values: 100000x10}
      - {series: 'verdict_backup_age_seconds{instance="n2"}', values: 60x2 100000x7}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VerdictBackupIsOld"})', eval_time: 2m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="VerdictBackupIsOld"})', eval_time: 6m, exp_samples: [{labels: '{}', value: 1}]}

  - name: an archive that stops is noticed, also after every node has restarted
    interval: 1m
    input_series:
      - {series: 'verdict_archive_age_seconds{instance="n1"}', values: +Inf +Inf 1 1 61 121 +Inf +Inf}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VerdictArchiveIsBehind"})', eval_time: 1m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="VerdictArchiveIsBehind"})', eval_time: 3m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="VerdictArchiveIsBehind"})', eval_time: 5m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="VerdictArchiveIsBehind"})', eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}

  - name: an archive that has never had a cut is noticed, and stays so for days after every node has restarted
    interval: 1m
    input_series:
      - {series: 'verdict_archive_age_seconds{instance="n1"}', values: +Inf+0x3200 1 1 1}
      - {series: 'verdict_archive_wanted{instance="n1"}', values: 0x9 1x9 0x3180 1 1 1}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VerdictArchiveIsBehind"})', eval_time: 9m, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="VerdictArchiveIsBehind",alertstate="firing"})', eval_time: 12m, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="VerdictArchiveIsBehind",alertstate="firing"})', eval_time: 53h, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="VerdictArchiveIsBehind"})', eval_time: 53h22m, exp_samples: []}

  - name: a cluster that has never been backed up gets a ticket after a day
    interval: 1m
    input_series:
      - {series: 'verdict_backup_age_seconds{instance="n1"}', values: +Inf+0x1600}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="VerdictNoBackup",alertstate="firing"})', eval_time: 25h, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="VerdictNoBackup",alertstate="firing"})', eval_time: 26h5m, exp_samples: [{labels: '{}', value: 1}]}

  - name: a page comes when the last node that was up vanishes from discovery
    interval: 1m
    input_series:
      - {series: 'up{job="verdict",instance="n1"}', values: 1 0x20}
      - {series: 'up{job="verdict",instance="n2"}', values: 1x4 stale}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictClusterDown",alertstate="firing"}', eval_time: 4m, exp_samples: []}
      - expr: count by (severity) (ALERTS{alertname="VerdictClusterDown",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{severity="page"}', value: 1}]

  - name: a page comes when every node has vanished from discovery
    interval: 1m
    input_series:
      - {series: 'up{instance="n1",job="verdict"}', values: 1x4 stale}
      - {series: 'up{instance="n2",job="verdict"}', values: 1x4 stale}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictClusterDown",alertstate="firing"}', eval_time: 4m, exp_samples: []}
      - expr: count by (severity) (ALERTS{alertname="VerdictClusterDown",alertstate="firing"})
        eval_time: 120m
        exp_samples: [{labels: '{severity="page"}', value: 1}]

  - name: a group without a leader pages, and one whose leader has moved does not
    interval: 1m
    input_series:
      - {series: 'verdict_replica_leading{instance="n1",group="0"}', values: 1x4 0x9}
      - {series: 'verdict_replica_leading{instance="n1",group="1"}', values: 1x4 0x9}
      - {series: 'verdict_replica_leading{instance="n2",group="1"}', values: 0x4 1x9}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictGroupHasNoLeader",alertstate="firing"}', eval_time: 5m, exp_samples: []}
      - expr: count by (group) (ALERTS{alertname="VerdictGroupHasNoLeader",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{group="0"}', value: 1}]

  - name: one new unknown pages, and old ones do not
    interval: 1m
    input_series:
      - {series: 'verdict_outcomes_total{instance="n1",outcome="unknown"}', values: 0x4 1x9}
      - {series: 'verdict_outcomes_total{instance="n2",outcome="unknown"}', values: 7x14}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictUnknownOutcomes",alertstate="firing"}', eval_time: 4m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictUnknownOutcomes",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: a write is stuck after ten election timeouts
    interval: 1m
    input_series:
      - {series: 'verdict_oldest_pending_proposal_seconds{instance="n1"}', values: 0x4 3x9}
      - {series: 'verdict_oldest_pending_proposal_seconds{instance="n2"}', values: 0x4 3x9}
      - {series: 'verdict_election_timeout_seconds{instance="n1"}', values: 0.2x14}
      - {series: 'verdict_election_timeout_seconds{instance="n2"}', values: 1x14}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictProposalStuck",alertstate="firing"}', eval_time: 5m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictProposalStuck",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: a bare majority pages if it lasts
    interval: 1m
    input_series:
      - {series: 'verdict_group_spare_voters{instance="n1",group="0"}', values: 2x4 0x9}
      - {series: 'verdict_group_spare_voters{instance="n1",group="1"}', values: 2x4 1x9}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictNoSpareVoter",alertstate="firing"}', eval_time: 5m, exp_samples: []}
      - expr: count by (group) (ALERTS{alertname="VerdictNoSpareVoter",alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{group="0"}', value: 1}]

  - name: a disk in trouble pages
    interval: 1m
    input_series:
      - {series: 'verdict_disk_trouble{instance="n1",kind="stalled"}', values: 0x4 1x9}
      - {series: 'verdict_disk_trouble{instance="n2",kind="stalled"}', values: 0x14}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictDiskTrouble",alertstate="firing"}', eval_time: 5m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictDiskTrouble",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: a stopped replica pages at once
    interval: 1m
    input_series:
      - {series: 'verdict_replicas_stopped{instance="n1"}', values: 0x4 1x9}
      - {series: 'verdict_replicas_stopped{instance="n2"}', values: 0x14}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="VerdictReplicaStopped",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: a certificate is a ticket a month ahead, and none without TLS
    interval: 1m
    input_series:
      - {series: 'verdict_certificate_expiry_seconds{instance="n1"}', values: 2592300-60x14}
      - {series: 'verdict_certificate_expiry_seconds{instance="n2"}', values: Inf Inf Inf Inf Inf Inf Inf}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictCertificateExpiresSoon",alertstate="firing"}', eval_time: 4m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictCertificateExpiresSoon",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: a certificate pages three days ahead
    interval: 1m
    input_series:
      - {series: 'verdict_certificate_expiry_seconds{instance="n1"}', values: 259500-60x14}
      - {series: 'verdict_certificate_expiry_seconds{instance="n2"}', values: 2000000-60x14}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictCertificateAboutToExpire",alertstate="firing"}', eval_time: 4m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictCertificateAboutToExpire",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: a bad file that stays is a ticket
    interval: 1m
    input_series:
      - {series: 'verdict_reload_refused{instance="n1"}', values: 0x4 1x9}
      - {series: 'verdict_reload_refused{instance="n2"}', values: 0x4 1 0x8}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictReloadRefused",alertstate="firing"}', eval_time: 8m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictReloadRefused",alertstate="firing"})
        eval_time: 11m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: a stale secret is a ticket, and a mistyped one is not
    interval: 1m
    input_series:
      - {series: 'verdict_failed_logins_total{instance="n1"}', values: 0+60x20}
      - {series: 'verdict_failed_logins_total{instance="n2"}', values: 0 3x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictLoginsFailing",alertstate="firing"}', eval_time: 8m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictLoginsFailing",alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: a node that stays down is a ticket, and a restart is not
    interval: 1m
    input_series:
      - {series: 'up{instance="n1",job="verdict"}', values: 1x4 0x9}
      - {series: 'up{instance="n2",job="verdict"}', values: 1x4 0 1x8}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictNodeDown",alertstate="firing"}', eval_time: 6m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictNodeDown",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: a refused read is a ticket
    interval: 1m
    input_series:
      - {series: 'verdict_refused_reads_total{instance="n1"}', values: 0x4 1x9}
      - {series: 'verdict_refused_reads_total{instance="n2"}', values: 7x14}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictReadsRefused",alertstate="firing"}', eval_time: 4m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictReadsRefused",alertstate="firing"})
        eval_time: 6m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: overload that lasts is a ticket, and a burst is not
    interval: 15s
    input_series:
      - {series: 'verdict_outcomes_total{instance="n1",reason="overloaded"}', values: 0x19 0+100x40}
      - {series: 'verdict_outcomes_total{instance="n2",reason="overloaded"}', values: 0x19 500x40}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictOverloaded",alertstate="firing"}', eval_time: 6m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictOverloaded",alertstate="firing"})
        eval_time: 9m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: many elections are a ticket, and those of a restart are not
    interval: 1m
    input_series:
      - {series: 'verdict_replica_term{instance="n1",group="0"}', values: 1+1x14}
      - {series: 'verdict_replica_term{instance="n1",group="1"}', values: 1 2 3x12}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictFrequentElections",alertstate="firing"}', eval_time: 4m, exp_samples: []}
      - expr: count by (group) (ALERTS{alertname="VerdictFrequentElections",alertstate="firing"})
        eval_time: 8m
        exp_samples: [{labels: '{group="0"}', value: 1}]

  - name: a node that keeps stalling is a ticket
    interval: 1m
    input_series:
      - {series: 'verdict_paused_seconds_total{instance="n1"}', values: 0+3x14}
      - {series: 'verdict_paused_seconds_total{instance="n2"}', values: 0+0.1x14}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictNodeStarved",alertstate="firing"}', eval_time: 4m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictNodeStarved",alertstate="firing"})
        eval_time: 10m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: slow syncs are a ticket
    interval: 1m
    input_series:
      - {series: 'verdict_fsync_duration_seconds_bucket{instance="n1",le="0.0256"}', values: 0+900x20}
      - {series: 'verdict_fsync_duration_seconds_bucket{instance="n2",le="0.0256"}', values: 0+999x20}
      - {series: 'verdict_fsync_duration_seconds_bucket{instance="n1",le="0.1024"}', values: 0+1000x20}
      - {series: 'verdict_fsync_duration_seconds_bucket{instance="n2",le="0.1024"}', values: 0+1000x20}
      - {series: 'verdict_fsync_duration_seconds_bucket{instance="n1",le="+Inf"}', values: 0+1000x20}
      - {series: 'verdict_fsync_duration_seconds_bucket{instance="n2",le="+Inf"}', values: 0+1000x20}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictSlowDisk",alertstate="firing"}', eval_time: 9m, exp_samples: []}
      - expr: count by (instance) (ALERTS{alertname="VerdictSlowDisk",alertstate="firing"})
        eval_time: 13m
        exp_samples: [{labels: '{instance="n1"}', value: 1}]

  - name: a replica that lags or rejoins for long is a ticket
    interval: 1m
    input_series:
      - {series: 'verdict_group_lag_entries{instance="n1",group="0"}', values: 20000x14}
      - {series: 'verdict_group_lag_entries{instance="n1",group="1"}', values: 20000x4 0x9}
      - {series: 'verdict_replica_rejoining{instance="n1",group="2"}', values: 1x14}
    promql_expr_test:
      - {expr: 'ALERTS{alertname="VerdictReplicaBehind",alertstate="firing"}', eval_time: 9m, exp_samples: []}
      - expr: count by (group) (ALERTS{alertname="VerdictReplicaBehind",alertstate="firing"})
        eval_time: 12m
        exp_samples: [{labels: '{group="0"}', value: 1}, {labels: '{group="2"}', value: 1}]

  - name: a proxy that is down or reaches no group pages
    interval: 1m
    input_series:
      - {series: 'verdict_proxy_ready{instance="g1"}', values: 0x5}
      - {series: 'verdict_proxy_ready{instance="g2"}', values: 0 1x4}
      - {series: 'up{job="verdict-proxy",instance="g3"}', values: 0x5}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="VerdictProxyNotReady",alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{instance="g1"}', value: 1}, {labels: '{instance="g3"}', value: 1}]

  - name: a proxy's unknown outcomes are a ticket, and its lasting refusals page
    interval: 1m
    input_series:
      - {series: 'verdict_proxy_writes_total{instance="g1",outcome="committed"}', values: 0+1000x10}
      - {series: 'verdict_proxy_writes_total{instance="g1",outcome="not-applied"}', values: 0+5x10}
      - {series: 'verdict_proxy_writes_total{instance="g1",outcome="unknown"}', values: 0x4 1x5}
      - {series: 'verdict_proxy_writes_total{instance="g2",outcome="committed"}', values: 0+1000x10}
      - {series: 'verdict_proxy_writes_total{instance="g2",outcome="not-applied"}', values: 0+50x10}
      - {series: 'verdict_proxy_writes_total{instance="g2",outcome="unknown"}', values: 7x10}
      - {series: 'verdict_proxy_reads_total{instance="g3"}', values: 0x10}
      - {series: 'verdict_proxy_refused_reads_total{instance="g3"}', values: 0+50x10}
    promql_expr_test:
      - expr: count by (instance) (ALERTS{alertname="VerdictProxyUnknownOutcomes",alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{instance="g1"}', value: 1}]
      - expr: count by (instance) (ALERTS{alertname="VerdictProxyRefuses",alertstate="firing"})
        eval_time: 7m
        exp_samples: [{labels: '{instance="g2"}', value: 1}, {labels: '{instance="g3"}', value: 1}]
