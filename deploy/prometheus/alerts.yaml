# The durations assume 12 s slots and 32 slots per epoch. Each runbook_url is relative to the repository or release
# archive: replace "docs/" with the address at which you serve that directory.
groups:
  # The view of "dutyd quorum", for a Prometheus that scrapes the operators of each cluster in the job "dutyd".
  # A series that ends during a restart of Prometheus stays visible for 5 minutes. The comparisons of timestamps omit those.
  - name: dutyd-quorum
    rules:
      # The number of operators that must fire a duty.
      - record: dutyd:threshold
        expr: vector(3)
      - record: dutyd:operator:scrape_time
        expr: max by (instance) (timestamp(up{job="dutyd"}))
      # 0 for an operator that is not ready, cannot be scraped, or has left the list of targets in the last hour.
      - record: dutyd:operator:ready
        expr: |
          max by (instance) (dutyd_ready{job="dutyd"} unless timestamp(dutyd_ready{job="dutyd"}) < on (instance) group_left () dutyd:operator:scrape_time)
          or 0 * max by (instance) (last_over_time(up{job="dutyd"}[1h]))
      # The targets whose clusters are known: when they were last ready, none of their validators awaited its activation.
      - record: dutyd:operator:known
        expr: |
          dutyd:operator:ready == 1 unless on (instance) dutyd_validators{job="dutyd",state=~"pending|unknown"} > 0
          or (dutyd:operator:known and dutyd:operator:ready == 0)
      # 1 for a target with active validators whose last scrape lacks the parameter clusters=true, and 0 for the others.
      - record: dutyd:operator:unclustered
        expr: |
          group by (instance) (dutyd_validators{job="dutyd",state="active"} > 0
            and timestamp(dutyd_validators{job="dutyd",state="active"}) >= on (instance) group_left () dutyd:operator:scrape_time)
          unless max by (instance) (timestamp(dutyd_cluster_active_validators{job="dutyd"})) >= dutyd:operator:scrape_time
          or 0 * dutyd:operator:ready
      # 1 for each operator of a cluster with an active validator. One that is down keeps a cluster until no other has an active
      # validator of it, and either a former member still lists it, as after an exit, or the threshold has dropped it. Without the
      # scrape parameter clusters=true, all operators form one cluster without an ID.
      - record: dutyd:cluster_operator:member
        expr: |
          group by (cluster_id, instance) (dutyd_cluster_active_validators{job="dutyd"} > 0)
          or group by (instance) (dutyd_validators{job="dutyd",state="active"} > 0 unless on (instance) dutyd_cluster_active_validators)
          or dutyd:operator:unclustered == 1
          or (dutyd:cluster_operator:member and on (instance) dutyd:operator:ready == 0 unless on (cluster_id) ((
            dutyd_cluster_active_validators{job="dutyd"} == 0 and on (instance) dutyd:operator:ready == 1
              and on (cluster_id, instance) dutyd:cluster_operator:known
            or count by (cluster_id) (dutyd:cluster_operator:known and on (instance) dutyd:operator:ready == 1
              unless dutyd:cluster_operator:member) >= scalar(dutyd:threshold)
          ) unless on (cluster_id) dutyd_cluster_active_validators{job="dutyd"} > 0))
      # The members, and the targets that were members and have dropped a cluster which another still serves.
      - record: dutyd:cluster_operator:known
        expr: |
          dutyd:cluster_operator:member
          or ((dutyd:cluster_operator:known or last_over_time(dutyd:cluster_operator:former[1h]))
            and on (instance) dutyd:operator:ready and on (cluster_id) dutyd:cluster_operator:member)
      # Only the latter. They are few, so a range can keep them through a downtime of Prometheus.
      - record: dutyd:cluster_operator:former
        expr: dutyd:cluster_operator:known unless dutyd:cluster_operator:member
      # The targets that list a cluster without an active validator, or did when they were last ready.
      - record: dutyd:cluster_operator:idle
        expr: |
          group by (cluster_id, instance) (dutyd_cluster_active_validators{job="dutyd"} == 0)
          or (dutyd:cluster_operator:idle and on (instance) dutyd:operator:ready == 0)
      # The active validators for which an operator can fire.
      - record: dutyd:cluster_operator:validators
        expr: |
          max by (cluster_id, instance) (
            dutyd_cluster_active_validators{job="dutyd"} - dutyd_cluster_fenced_validators{job="dutyd"}
            or dutyd_cluster_active_validators{job="dutyd"})
      # The slot of each ready member.
      - record: dutyd:cluster_operator:slot
        expr: dutyd:cluster_operator:member * on (instance) group_left () max by (instance) (dutyd_slot{job="dutyd"} and on (instance) dutyd:operator:ready == 1)
      # The number of duty types that each ready target disables.
      - record: dutyd:operator:disabled_types
        expr: sum by (instance) (max by (instance, type) (dutyd_duty_type_disabled{job="dutyd"})) and dutyd:operator:ready == 1
      # 1 for a ready member, but 0 for those that are over an epoch from the others, as on another chain, disable more duty types
      # or can fire for fewer validators than another ready one. The range covers the time between the
      # scrapes, in which an activation or an exit can fall.
      - record: dutyd:cluster_operator:available
        expr: |
          (dutyd:cluster_operator:member and on (instance) dutyd:operator:ready == 1)
          unless abs(dutyd:cluster_operator:slot - on (cluster_id) group_left quantile by (cluster_id) (0.5, dutyd:cluster_operator:slot)) > 32
          unless (
            dutyd:cluster_operator:member * on (instance) group_left () dutyd:operator:disabled_types
            > on (cluster_id) group_left min by (cluster_id) (dutyd:cluster_operator:member * on (instance) group_left () dutyd:operator:disabled_types))
          unless (
            max_over_time(dutyd:cluster_operator:validators[15s])
            < on (cluster_id) group_left max by (cluster_id) (
              min_over_time(dutyd:cluster_operator:validators[15s]) and on (instance) dutyd:operator:ready == 1))
          unless on (cluster_id, instance) (
            max by (cluster_id, instance) (timestamp(dutyd_cluster_active_validators{job="dutyd"})) < on (instance) group_left () dutyd:operator:scrape_time
            and on (cluster_id) timestamp(dutyd_cluster_active_validators{job="dutyd"}) >= on (instance) group_left () dutyd:operator:scrape_time)
          or 0 * dutyd:cluster_operator:member
      # Available operators per cluster and root. Operators are scraped at different times, so only the roots of one
      # epoch are compared.
      - record: dutyd:cluster_root:operators
        expr: |
          sum by (cluster_id, epoch_number, root) (
            dutyd:cluster_operator:available
            * on (instance) group_left (epoch_number, root) (dutyd_dependent_root_info{job="dutyd"}
              unless timestamp(dutyd_dependent_root_info{job="dutyd"}) < on (instance) group_left () dutyd:operator:scrape_time))
          or label_replace(sum by (cluster_id, epoch_number, root) (
            dutyd:cluster_operator:available
            * on (instance) group_left (epoch_number, root) (dutyd_proposer_root_info{job="dutyd"}
              unless timestamp(dutyd_proposer_root_info{job="dutyd"}) < on (instance) group_left () dutyd:operator:scrape_time)), "type", "proposer", "", "")
      # Available operators that are not on the root of most, for attestations or for proposals.
      - record: dutyd:cluster:dissenting_operators
        expr: |
          max by (cluster_id) (sum by (cluster_id, type) (
            sum without (root) (dutyd:cluster_root:operators and timestamp(dutyd:cluster_root:operators) == time())
            - max without (root) (dutyd:cluster_root:operators and timestamp(dutyd:cluster_root:operators) == time())))
          or 0 * group by (cluster_id) (dutyd:cluster_operator:member)
      # Available operators that can fire for as many validators as most of the others, but not for the same ones. A target
      # has two checksums after a restart of Prometheus that changes its labels.
      - record: dutyd:cluster:mismatched_operators
        expr: |
          count by (cluster_id) (dutyd_cluster_validators_checksum{job="dutyd"} and on (cluster_id, instance) dutyd:cluster_operator:available == 1)
          - max by (cluster_id) (count_values by (cluster_id) (
            "checksum", dutyd_cluster_validators_checksum{job="dutyd"} and on (cluster_id, instance) dutyd:cluster_operator:available == 1))
          unless on (cluster_id) changes(dutyd_cluster_validators_checksum{job="dutyd"}[15s]) > 0
          unless on (cluster_id) count by (cluster_id, instance) (dutyd_cluster_validators_checksum{job="dutyd"}) > 1
          or 0 * dutyd:cluster:dissenting_operators
      # Operators that the cluster can still lose. It is absent if fewer than the threshold are scraped, as when an
      # operator monitors only its own node. A target whose clusters are unknown can belong to any cluster. It is also
      # absent while a cluster's operators change between a scrape with and one without series per cluster.
      - record: dutyd:cluster:margin
        expr: |
          (
            sum by (cluster_id) (dutyd:cluster_operator:available)
            - dutyd:cluster:dissenting_operators - dutyd:cluster:mismatched_operators - scalar(dutyd:threshold)
          ) and (
            count by (cluster_id) (dutyd:cluster_operator:known
              or (dutyd:cluster_operator:idle and on (instance) dutyd:cluster_operator:known))
            + scalar(count(dutyd:operator:ready == 0 unless dutyd:operator:known unless on (instance) dutyd:cluster_operator:known) or vector(0))
            >= scalar(dutyd:threshold)
          ) unless on (cluster_id) (dutyd_cluster_active_validators{job="dutyd",cluster_id!=""} and on (instance) dutyd:operator:unclustered == 1)
          unless on (cluster_id) (dutyd:cluster_operator:former{cluster_id=""} and on (instance) dutyd_cluster_active_validators{job="dutyd"}
            and on () dutyd:operator:unclustered == 1)
      - alert: DutydMarginLost
        expr: dutyd:cluster:margin <= 0
        labels: {severity: warning}
        annotations: {summary: "The cluster cannot lose another operator.", runbook_url: "docs/operations.md#dutydmarginlost"}
      # The second evaluation excludes a reorg that falls between the scrapes of two operators.
      - alert: DutydQuorumLost
        expr: dutyd:cluster:margin < 0
        for: 6s
        labels: {severity: critical}
        annotations: {summary: "Too few operators can fire the cluster's duties.", runbook_url: "docs/operations.md#dutydquorumlost"}
      - alert: DutydOperatorSplit
        expr: dutyd:cluster:dissenting_operators > 0
        for: 6s
        labels: {severity: critical}
        annotations: {summary: "The cluster's operators follow different forks.", runbook_url: "docs/operations.md#dutydoperatorsplit"}
  - name: dutyd
    rules:
      - alert: DutydDown
        expr: up{job="dutyd"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Prometheus cannot scrape dutyd.", runbook_url: "docs/operations.md#dutyddown"}
      - alert: DutydNotReady
        expr: dutyd_ready == 0
        for: 8m
        labels: {severity: critical}
        annotations: {summary: "dutyd has not been ready for longer than a fence lasts.", runbook_url: "docs/operations.md#dutydnotready"}
      # A process counts its downtime's misses, and can fire, before its first scrape. increase() misses those counts, so
      # the rules also read the counters of the processes in this series.
      - record: dutyd:process:recent
        expr: time() - process_start_time_seconds{job="dutyd"} < 600
      - alert: DutydMissedProposal
        expr: |
          increase(dutyd_duties_missed_total{type="proposer",reason!~"unresolved|unknown_validator"}[10m]) > 0
          or dutyd_duties_missed_total{type="proposer",reason!~"unresolved|unknown_validator"} > 0 and on (instance) dutyd:process:recent
          or increase(dutyd_proposals_lost_unresolved_total[10m]) > 0
          or dutyd_proposals_lost_unresolved_total > 0 and on (instance) dutyd:process:recent
          or increase(dutyd_duties_unconfirmed_total{type="proposer"}[10m]) > 0
          or dutyd_duties_unconfirmed_total{type="proposer"} > 0 and on (instance) dutyd:process:recent
        labels: {severity: critical}
        annotations: {summary: "A proposal did not fire.", runbook_url: "docs/operations.md#dutydmissedproposal"}
      - alert: DutydMissedDuty
        expr: |
          sum without (type) (
            increase(dutyd_duties_missed_total{reason!~"history_unknown|already_fired|unknown_validator"}[10m]) > 0
            or dutyd_duties_missed_total{reason!~"history_unknown|already_fired|unknown_validator"} > 0 and on (instance) dutyd:process:recent)
        labels: {severity: warning}
        annotations: {summary: "Duties did not fire.", runbook_url: "docs/operations.md#dutydmissedduty"}
      - alert: DutydLateProposal
        expr: |
          increase(dutyd_duties_late_total{type="proposer"}[10m]) > 0
          or dutyd_duties_late_total{type="proposer"} > 0 and on (instance) dutyd:process:recent
        labels: {severity: warning}
        annotations: {summary: "A proposal fired late.", runbook_url: "docs/operations.md#dutydlateproposal"}
      - alert: DutydNextEpochUnresolved
        expr: min without (type, epoch) (dutyd_epoch_resolved{epoch="next"}) == 0 and dutyd_epoch_progress_ratio > 0.6
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The next epoch's duties are still unresolved.", runbook_url: "docs/operations.md#dutydnextepochunresolved"}
      - alert: DutydClock
        expr: dutyd_clock_problem == 1 and ignoring (kind) dutyd_warning{kind="clock_suspect"} == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The upstreams or the time sources contradict the wall clock.", runbook_url: "docs/operations.md#dutydclock"}
      - alert: DutydTimeSourcesFailing
        expr: dutyd_clock_problem == 1 unless ignoring (kind) dutyd_warning{kind="clock_suspect"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The time sources fail, so proposals wait for max-drift.", runbook_url: "docs/operations.md#dutydtimesourcesfailing"}
      - alert: DutydStoreFailing
        expr: dutyd_store_failing == 1
        labels: {severity: critical}
        annotations: {summary: "Writes fail or stall. No duty fires, or a restart would lose duties.", runbook_url: "docs/operations.md#dutydstorefailing"}
      - alert: DutydLowDiskSpace
        expr: dutyd_store_free_bytes < 2^30
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The data directory has less than 1 GiB of free space.", runbook_url: "docs/operations.md#dutydlowdiskspace"}
      - alert: DutydSlowSync
        expr: sum without (le) (rate(dutyd_store_sync_duration_seconds_bucket{le="0.05"}[15m])) / rate(dutyd_store_sync_duration_seconds_count[15m]) < 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 10% of the syncs take more than 50 ms.", runbook_url: "docs/operations.md#dutydslowsync"}
      - alert: DutydNoVotingUpstream
        expr: sum without (upstream, state) (dutyd_upstream_state{state="voting"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No upstream confirms the chain.", runbook_url: "docs/operations.md#dutydnovotingupstream"}
      - alert: DutydUpstreamNotVoting
        expr: sum without (state) (dutyd_upstream_state{state="voting"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "An upstream has no vote.", runbook_url: "docs/operations.md#dutydupstreamnotvoting"}
      - alert: DutydOldHead
        expr: dutyd_warning{kind="old_head"} == 1
        labels: {severity: warning}
        annotations: {summary: "The newest known block is 8 or more slots old.", runbook_url: "docs/operations.md#dutydoldhead"}
      - alert: DutydUpstreamSplit
        expr: dutyd_warning{kind="split"} == 1
        for: 24s
        labels: {severity: warning}
        annotations: {summary: "The upstreams follow different forks.", runbook_url: "docs/operations.md#dutydupstreamsplit"}
      - alert: DutydUpstreamStreamClosed
        expr: dutyd_warning{kind="stream_closed"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "An upstream answers but sends no events.", runbook_url: "docs/operations.md#dutydupstreamstreamclosed"}
      - alert: DutydUnverifiedFirings
        expr: |
          sum without (type) (
            increase(dutyd_duties_unverified_total[10m]) > 0 or dutyd_duties_unverified_total > 0 and on (instance) dutyd:process:recent)
        labels: {severity: warning}
        annotations: {summary: "Duties fired under a root that no upstream confirmed.", runbook_url: "docs/operations.md#dutydunverifiedfirings"}
      # A node cannot tell a wrong key from a deposit that is still queued, so this must not page.
      - alert: DutydUnknownValidator
        expr: dutyd_validators{state="unknown"} > 0
        for: 1h
        labels: {severity: info}
        annotations: {summary: "The chain does not know a listed validator.", runbook_url: "docs/operations.md#dutydunknownvalidator"}
      - alert: DutydReloadFailed
        expr: dutyd_reload_failed == 1
        labels: {severity: warning}
        annotations: {summary: "The last reload failed, so the files are not in use.", runbook_url: "docs/operations.md#dutydreloadfailed"}
      - alert: DutydSubscriberLagging
        expr: dutyd_subscriber_max_lag_slots > 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A subscriber receives its duties after their deadline.", runbook_url: "docs/operations.md#dutydsubscriberlagging"}
      - alert: DutydNoSubscriber
        expr: dutyd_subscribers == 0 and ignoring (state) dutyd_validators{state="active"} > 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No subscriber receives the fired duties.", runbook_url: "docs/operations.md#dutydnosubscriber"}
      - alert: DutydFaultInjection
        expr: dutyd_fault_injection == 1
        labels: {severity: warning}
        annotations: {summary: "dutyd runs with a fault file.", runbook_url: "docs/operations.md#dutydfaultinjection"}
