# Example Prometheus rules, for a job named verdict that scrapes one cluster.
# docs/monitoring.md has the metrics and the runbooks, and alerts_test.yml tests the rules.
groups:
  - name: verdict
    rules:
      - alert: VerdictGroupHasNoLeader
        expr: max by (group) (verdict_replica_leading) == 0
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} has no leader, so its keys cannot be read or written. 'verdict status' says why, and what to do."
          runbook: docs/monitoring.md#verdictgrouphasnoleader

      - alert: VerdictGroupHasNoReplicaUp
        expr: max by (group) (max_over_time(verdict_replica_leading[1h])) unless max by (group) (verdict_replica_leading)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No node that holds group {{ $labels.group }} answers. Start them again, with their disks."
          runbook: docs/monitoring.md#verdictgrouphasnoreplicaup

      - alert: VerdictClusterDown
        # Where targets are discovered, as in Kubernetes, a node that is gone has no series at all.
        expr: absent(up{job="verdict"} == 1)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "No node answers."
          runbook: docs/monitoring.md#verdictclusterdown

      - alert: VerdictUnknownOutcomes
        expr: sum by (instance) (increase(verdict_outcomes_total{outcome="unknown"}[5m])) > 0
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has answered unknown: it was cut off from a majority. Check its network."
          runbook: docs/monitoring.md#verdictunknownoutcomes

      - alert: VerdictProposalStuck
        expr: verdict_oldest_pending_proposal_seconds > 10 * verdict_election_timeout_seconds
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds a write that has gone {{ $value | humanizeDuration }} without an outcome. See 'verdict pending'."
          runbook: docs/monitoring.md#verdictproposalstuck

      - alert: VerdictNoSpareVoter
        expr: min by (group) (verdict_group_spare_voters) < 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "Group {{ $labels.group }} stops if it loses one more replica."
          runbook: docs/monitoring.md#verdictnosparevoter

      - alert: VerdictDiskTrouble
        expr: verdict_disk_trouble == 1
        for: 15s
        labels: {severity: page}
        annotations:
          summary: "The disk of {{ $labels.instance }} is in trouble ({{ $labels.kind }}), and the node has given up leading. Its log says more."
          runbook: docs/monitoring.md#verdictdisktrouble

      - alert: VerdictReplicaStopped
        expr: verdict_replicas_stopped > 0
        labels: {severity: page}
        annotations:
          summary: "A replica on {{ $labels.instance }} has stopped because its log does not fit. Keep that node's folder."
          runbook: docs/monitoring.md#verdictreplicastopped

      - alert: VerdictOutOfRoom
        expr: max_over_time(verdict_short_of_room[1m]) == 1
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has no room ({{ $labels.cause }}), and its groups refuse writes. Reads and releases go on. 'verdict status' says what to do."
          runbook: docs/monitoring.md#verdictoutofroom

      - alert: VerdictMemoryNearLimit
        expr: verdict_room_used_ratio{cause=~"keys|outcomes"} > 0.9
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is at {{ $value | humanizePercentage }} of its limit for {{ $labels.cause }}, where writes are refused. Add nodes or memory."
          runbook: docs/monitoring.md#verdictmemorynearlimit

      - alert: VerdictDiskNearLimit
        expr: verdict_room_used_ratio{cause="disk"} > 0.8
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} holds {{ $value | humanizePercentage }} of the data that its disk can keep. Add nodes or disk."
          runbook: docs/monitoring.md#verdictdisknearlimit

      - alert: VerdictDiskFillingUp
        expr: predict_linear(verdict_disk_free_bytes[1h], 4 * 3600) < 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "At the last hour's rate, a volume of {{ $labels.instance }} is full within four hours. Look for what else writes to it."
          runbook: docs/monitoring.md#verdictdiskfillingup

      - alert: VerdictCertificateAboutToExpire
        expr: verdict_certificate_expiry_seconds < 3 * 86400
        labels: {severity: page}
        annotations:
          summary: "Within three days nobody can connect to {{ $labels.instance }}. Replace its certificate's files; it needs no restart."
          runbook: docs/monitoring.md#verdictcertificateabouttoexpire

      - alert: VerdictCertificateExpiresSoon
        expr: verdict_certificate_expiry_seconds < 30 * 86400
        labels: {severity: ticket}
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its authority, expires within 30 days."
          runbook: docs/monitoring.md#verdictcertificateexpiressoon

      - alert: VerdictBackupIsOld
        expr: min(verdict_backup_age_seconds) > 26 * 3600 < +Inf
        labels: {severity: ticket}
        annotations:
          summary: "The last whole backup is over 26 hours old. See why 'verdict backup' fails."
          runbook: docs/monitoring.md#verdictbackupisold

      # The age is +Inf before the first cut, and at a node that has restarted since the last. The alert keeps itself
      # alive until there is a cut. If an archive is given up on purpose, take this rule out.
      - alert: VerdictArchiveIsBehind
        expr: >-
          min(verdict_archive_age_seconds) > 60 and on () (
            max(max_over_time(verdict_archive_wanted[1d])) == 1
            or min(min_over_time(verdict_archive_age_seconds[1d])) < +Inf
            or max(max_over_time(ALERTS{alertname="VerdictArchiveIsBehind", alertstate="firing"}[1d])))
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "The archive has no cut from the last minute, so a disaster would lose the writes since."
          runbook: docs/monitoring.md#verdictarchiveisbehind

      - alert: VerdictNoBackup
        expr: min(verdict_backup_age_seconds) == +Inf
        for: 26h
        labels: {severity: ticket}
        annotations:
          summary: "The cluster has run for 26 hours, and has never been backed up. Schedule 'verdict backup'."
          runbook: docs/monitoring.md#verdictnobackup

      - alert: VerdictReloadRefused
        expr: verdict_reload_refused == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has refused its new certificates or users, and would not start with them. Its log says why."
          runbook: docs/monitoring.md#verdictreloadrefused

      - alert: VerdictLoginsFailing
        expr: rate(verdict_failed_logins_total[5m]) > 0.1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "Logins keep failing at {{ $labels.instance }}. Its log says whose, and from where."
          runbook: docs/monitoring.md#verdictloginsfailing

      - alert: VerdictNodeDown
        expr: up{job="verdict"} == 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: docs/monitoring.md#verdictnodedown

      - alert: VerdictReadsRefused
        expr: increase(verdict_refused_reads_total[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has refused reads that it could not confirm."
          runbook: docs/monitoring.md#verdictreadsrefused

      - alert: VerdictOverloaded
        expr: sum by (instance) (rate(verdict_outcomes_total{reason="overloaded"}[1m])) > 0
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is turning writes away."
          runbook: docs/monitoring.md#verdictoverloaded

      - alert: VerdictSlowOutcomesAfterElection
        # The lower bound of the quantile's bucket, since a bucket may straddle the promise.
        expr: >
          0.0001 * 2 ^ (ceil(log2(histogram_quantile(0.99, increase(verdict_outcome_after_election_seconds_bucket[10m])) / 0.0001)) - 1)
          >= 2 * verdict_election_timeout_seconds
        labels: {severity: ticket}
        annotations:
          summary: "After an election, {{ $labels.instance }} took over {{ $value | humanizeDuration }} to settle its writes. The promise is two election timeouts."
          runbook: docs/monitoring.md#verdictslowoutcomesafterelection

      - alert: VerdictFrequentElections
        expr: max by (group) (changes(verdict_replica_term[10m])) > 5
        labels: {severity: ticket}
        annotations:
          summary: "Group {{ $labels.group }} keeps changing its leader. Look for packet loss and for starved nodes."
          runbook: docs/monitoring.md#verdictfrequentelections

      - alert: VerdictNodeStarved
        expr: rate(verdict_paused_seconds_total[5m]) > 0.01
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is stalled for {{ $value | humanizePercentage }} of the time. Check its CPU quota and swap."
          runbook: docs/monitoring.md#verdictnodestarved

      - alert: VerdictSlowDisk
        expr: histogram_quantile(0.99, rate(verdict_fsync_duration_seconds_bucket[5m])) > 0.05
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest hundredth of syncs on {{ $labels.instance }} take {{ $value | humanizeDuration }} or more."
          runbook: docs/monitoring.md#verdictslowdisk

      - alert: VerdictReplicaBehind
        expr: max by (group) (verdict_group_lag_entries) > 10000 or max by (group) (verdict_replica_rejoining) == 1
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A replica of group {{ $labels.group }} is not catching up. 'verdict status' names it."
          runbook: docs/monitoring.md#verdictreplicabehind

      # These are for the proxies, which a job named verdict-proxy scrapes.
      - alert: VerdictProxyNotReady
        expr: verdict_proxy_ready == 0 or up{job="verdict-proxy"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "The proxy {{ $labels.instance }} is down, or reaches no group. Its log says why."
          runbook: docs/monitoring.md#verdictproxynotready

      - alert: VerdictProxyUnknownOutcomes
        expr: increase(verdict_proxy_writes_total{outcome="unknown"}[5m]) > 0
        labels: {severity: ticket}
        annotations:
          summary: "The proxy {{ $labels.instance }} could not tell what became of some writes."
          runbook: docs/monitoring.md#verdictproxyunknownoutcomes

      - alert: VerdictProxyRefuses
        expr: >
          sum without (outcome) (rate(verdict_proxy_writes_total{outcome="not-applied"}[2m])) / sum without (outcome) (rate(verdict_proxy_writes_total[2m])) > 0.01
          or rate(verdict_proxy_refused_reads_total[2m]) > 0.01 * rate(verdict_proxy_reads_total[2m])
        for: 3m
        labels: {severity: page}
        annotations:
          summary: "The proxy {{ $labels.instance }} refuses over 1% of its writes or reads."
          runbook: docs/monitoring.md#verdictproxyrefuses
