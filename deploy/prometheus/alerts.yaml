# The durations assume 12 s slots and 32 slots per epoch. Each runbook_url is relative to the repository or release
# archive: replace "docs/" with the address at which you serve that directory.
groups:
  # These read the exporter, "dutyd quorum --exporter-listen". The second evaluation excludes a reorg, a reload or the
  # end of a fence that one operator has seen before the others.
  - name: dutyd-quorum
    rules:
      - alert: DutydMarginLost
        expr: min by (cluster_id) (dutyd_quorum_margin) <= 0
        for: 6s
        labels: {severity: warning}
        annotations: {summary: "The cluster cannot lose another operator.", runbook_url: "docs/alerts.md#dutydmarginlost"}
      - alert: DutydQuorumLost
        expr: min by (cluster_id) (dutyd_quorum_margin) < 0
        for: 6s
        labels: {severity: critical}
        annotations: {summary: "Too few operators can fire the cluster's duties.", runbook_url: "docs/alerts.md#dutydquorumlost"}
      - alert: DutydOperatorSplit
        expr: max by (cluster_id) (dutyd_quorum_dissenting_operators) > 0
        for: 6s
        labels: {severity: critical}
        annotations: {summary: "The cluster's operators follow different forks.", runbook_url: "docs/alerts.md#dutydoperatorsplit"}
      # The range also covers an exporter that is only at times down, incomplete or late.
      - alert: DutydQuorumUnknown
        expr: |
          avg_over_time(up{job="dutyd-quorum"}[2m]) < 0.75 or avg_over_time(dutyd_quorum_complete[2m]) < 0.75
          or quantile_over_time(0.75, dutyd_quorum_report_age_seconds[2m]) > 12
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "A lost quorum would raise its alert late or never.", runbook_url: "docs/alerts.md#dutydquorumunknown"}
  - name: dutyd
    rules:
      # 0 for a node that is not ready or cannot be scraped.
      - record: dutyd:operator:ready
        expr: max by (instance) (dutyd_ready{job="dutyd"} or up{job="dutyd"} == 0)
      # Each successful scrape would reset the first term, and each failed one resets the "for" of the other alerts. So
      # the second term covers a node that has come back three times.
      - alert: DutydDown
        expr: up{job="dutyd"} == 0 or changes(up{job="dutyd"}[10m]) >= 6
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Prometheus cannot scrape dutyd.", runbook_url: "docs/alerts.md#dutyddown"}
      # A restart can fall between two scrapes.
      - alert: DutydCrashLoop
        expr: changes(process_start_time_seconds{job="dutyd"}[10m]) >= 3
        labels: {severity: critical}
        annotations: {summary: "dutyd has restarted three times in 10 minutes.", runbook_url: "docs/alerts.md#dutydcrashloop"}
      # The ranges bridge failed scrapes. Additions of validators can follow each other, and leave every type ready.
      - alert: DutydNotReady
        expr: last_over_time(dutyd_ready[2m]) == 0 unless min without (type) (last_over_time(dutyd_duty_type_ready[2m])) == 1
        for: 8m
        labels: {severity: critical}
        annotations: {summary: "dutyd has not been ready for longer than a fence lasts.", runbook_url: "docs/alerts.md#dutydnotready"}
      # Only a gateway has this warning. A restart of one replica ends within the minute.
      - alert: DutydNoSpareReplica
        expr: max without (kind) (dutyd_warning{kind="no_spare_replica"}) == 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The gateway cannot lose another replica.", runbook_url: "docs/alerts.md#dutydnosparereplica"}
      - alert: DutydNoReplicaQuorum
        expr: dutyd_ready == 0 and ignoring (kind) dutyd_warning{kind="no_spare_replica"} == 1
        for: 12s
        labels: {severity: critical}
        annotations: {summary: "Fewer than two replicas of the gateway are voting.", runbook_url: "docs/alerts.md#dutydnoreplicaquorum"}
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
        annotations: {summary: "A proposal did not fire.", runbook_url: "docs/alerts.md#dutydmissedproposal"}
      - alert: DutydUnknownProposer
        expr: |
          increase(dutyd_proposer_unknown_slots_total[10m]) > 0
          or dutyd_proposer_unknown_slots_total > 0 and on (instance) dutyd:process:recent
        labels: {severity: warning}
        annotations: {summary: "A slot ended with an unknown proposer, so a proposal can be lost.", runbook_url: "docs/alerts.md#dutydunknownproposer"}
      # A gateway counts nothing for its downtime. The median is the second replica. The term 0.5 covers the
      # extrapolation of increase(), and "for" the time between the scrapes of a gateway and a replica.
      - alert: DutydProposalInGatewayDowntime
        expr: |
          quantile by (job, namespace) (0.5, increase(dutyd_duties_fired_total{type="proposer"}[3m])
            unless on (instance) last_over_time(dutyd_gateway_voting_replicas[3m]))
          > max by (job, namespace) (increase(dutyd_duties_fired_total{type="proposer"}[3m])
            and on (instance) dutyd_gateway_voting_replicas) + 0.5
          and on (job, namespace) (changes(process_start_time_seconds[3m]) > 0 and on (instance) dutyd_gateway_voting_replicas)
        for: 30s
        keep_firing_for: 10m
        labels: {severity: warning}
        annotations: {summary: "Replicas fired a proposal that a restarted gateway has not counted.", runbook_url: "docs/alerts.md#dutydproposalingatewaydowntime"}
      - alert: DutydMissedDuty
        expr: |
          sum without (type) (
            increase(dutyd_duties_missed_total{reason!~"history_unknown|already_fired|unknown_validator"}[10m]) > 0
            or dutyd_duties_missed_total{reason!~"history_unknown|already_fired|unknown_validator"} > 0 and on (instance) dutyd:process:recent)
        labels: {severity: warning}
        annotations: {summary: "Duties did not fire.", runbook_url: "docs/alerts.md#dutydmissedduty"}
      - alert: DutydLateProposal
        expr: |
          increase(dutyd_duties_late_total{type="proposer"}[10m]) > 0
          or dutyd_duties_late_total{type="proposer"} > 0 and on (instance) dutyd:process:recent
        labels: {severity: warning}
        annotations: {summary: "A proposal fired late.", runbook_url: "docs/alerts.md#dutydlateproposal"}
      - alert: DutydNextEpochUnresolved
        expr: min without (type, epoch) (dutyd_epoch_resolved{epoch="next"}) == 0 and dutyd_epoch_progress_ratio > 0.6
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The next epoch's duties are still unresolved.", runbook_url: "docs/alerts.md#dutydnextepochunresolved"}
      - alert: DutydClock
        expr: max without (kind) (dutyd_warning{kind="clock_suspect"}) == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The upstreams or the time sources contradict the wall clock.", runbook_url: "docs/alerts.md#dutydclock"}
      - alert: DutydTimeSourcesFailing
        expr: dutyd_clock_problem == 1 unless ignoring (kind) dutyd_warning{kind="clock_suspect"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "The time sources fail, so proposals wait for max-drift.", runbook_url: "docs/alerts.md#dutydtimesourcesfailing"}
      - alert: DutydStoreFailing
        expr: dutyd_store_failing == 1
        labels: {severity: critical}
        annotations: {summary: "Writes fail or stall. No duty fires, or a restart would lose duties.", runbook_url: "docs/alerts.md#dutydstorefailing"}
      - alert: DutydLowDiskSpace
        expr: dutyd_store_free_bytes < 2^30
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "The data directory has less than 1 GiB of free space.", runbook_url: "docs/alerts.md#dutydlowdiskspace"}
      - alert: DutydSlowSync
        expr: sum without (le) (rate(dutyd_store_sync_duration_seconds_bucket{le="0.05"}[15m])) / rate(dutyd_store_sync_duration_seconds_count[15m]) < 0.9
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Over 10% of the syncs take more than 50 ms.", runbook_url: "docs/alerts.md#dutydslowsync"}
      - alert: DutydNoVotingUpstream
        expr: sum without (upstream, state) (dutyd_upstream_state{state="voting"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No upstream confirms the chain.", runbook_url: "docs/alerts.md#dutydnovotingupstream"}
      - alert: DutydUpstreamNotVoting
        expr: sum without (state) (dutyd_upstream_state{state="voting"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "An upstream has no vote.", runbook_url: "docs/alerts.md#dutydupstreamnotvoting"}
      - alert: DutydOldHead
        expr: dutyd_warning{kind="old_head"} == 1
        labels: {severity: warning}
        annotations: {summary: "The newest known block is 8 or more slots old.", runbook_url: "docs/alerts.md#dutydoldhead"}
      - alert: DutydUpstreamSplit
        expr: dutyd_warning{kind="split"} == 1
        for: 24s
        labels: {severity: warning}
        annotations: {summary: "The upstreams follow different forks.", runbook_url: "docs/alerts.md#dutydupstreamsplit"}
      - alert: DutydUpstreamStreamClosed
        expr: dutyd_warning{kind="stream_closed"} == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "An upstream answers but sends no events.", runbook_url: "docs/alerts.md#dutydupstreamstreamclosed"}
      - alert: DutydUnverifiedFirings
        expr: |
          sum without (type) (
            increase(dutyd_duties_unverified_total[10m]) > 0 or dutyd_duties_unverified_total > 0 and on (instance) dutyd:process:recent)
        labels: {severity: warning}
        annotations: {summary: "Duties fired under a root that no upstream confirmed.", runbook_url: "docs/alerts.md#dutydunverifiedfirings"}
      # A node cannot tell a wrong key from a deposit that is still queued, so this must not page.
      - alert: DutydUnknownValidator
        expr: dutyd_validators{state="unknown"} > 0
        for: 1h
        labels: {severity: info}
        annotations: {summary: "The chain does not know a listed validator.", runbook_url: "docs/alerts.md#dutydunknownvalidator"}
      - alert: DutydUnlistedValidators
        expr: dutyd_warning{kind="unlisted_validators"} == 1
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A reload or a restart would remove validators of a handover.", runbook_url: "docs/alerts.md#dutydunlistedvalidators"}
      - alert: DutydReleasedValidators
        expr: dutyd_warning{kind="released_validators"} == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The node does not fire listed validators that a handover has moved away.", runbook_url: "docs/alerts.md#dutydreleasedvalidators"}
      - alert: DutydReloadFailed
        expr: dutyd_reload_failed == 1
        labels: {severity: warning}
        annotations: {summary: "The last reload failed, so the files are not in use.", runbook_url: "docs/alerts.md#dutydreloadfailed"}
      - alert: DutydValidatorPollFailed
        expr: dutyd_validator_poll_failed == 1
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "The validator list is unreadable, empty or partial, so the previous one is in use.", runbook_url: "docs/alerts.md#dutydvalidatorpollfailed"}
      - alert: DutydCertificateExpiring
        expr: (dutyd_tls_certificate_expiry_timestamp_seconds > 0) - time() < 7 * 24 * 3600
        labels: {severity: warning}
        annotations: {summary: "The TLS certificate expires within a week.", runbook_url: "docs/alerts.md#dutydcertificateexpiring"}
      - alert: DutydSubscriberLagging
        expr: dutyd_subscriber_max_lag_slots > 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A subscriber receives its duties after their deadline.", runbook_url: "docs/alerts.md#dutydsubscriberlagging"}
      - alert: DutydNoSubscriber
        # A signer reads one of a job's gateways.
        expr: |
          dutyd_subscribers == 0 and ignoring (state) dutyd_validators{state="active"} > 0
          or (dutyd_subscribers == 0 and dutyd_gateway_voting_replicas > 0)
            unless on (job, namespace) (dutyd_subscribers > 0 and dutyd_gateway_voting_replicas)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No subscriber receives the fired duties.", runbook_url: "docs/alerts.md#dutydnosubscriber"}
      - alert: DutydFaultInjection
        expr: dutyd_fault_injection == 1
        labels: {severity: warning}
        annotations: {summary: "dutyd runs with a fault file.", runbook_url: "docs/alerts.md#dutydfaultinjection"}
