# Run with: promtool test rules alerts_test.yaml
# Samples are one minute apart. In each test of one node's alert, only the instance "bad" must alert.
rule_files: [alerts.yaml]
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="bad"}', values: "0x10"}
      - {series: 'up{job="dutyd",instance="restarted"}', values: "1x9 0"}
    alert_rule_test:
      - alertname: DutydDown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: &DutydDown {summary: "Prometheus cannot scrape dutyd.", runbook_url: "docs/alerts.md#dutyddown"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="bad"}', values: "0x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="fenced"}', values: "1x2 0x7"}
    alert_rule_test:
      - alertname: DutydNotReady
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: &DutydNotReady {summary: "dutyd has not been ready for longer than a fence lasts.", runbook_url: "docs/alerts.md#dutydnotready"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_duties_missed_total{job="dutyd",instance="bad",type="proposer",reason="deadline"}', values: "0x8 1 1"}
      - {series: 'dutyd_duties_missed_total{job="dutyd",instance="outage",type="proposer",reason="unresolved"}', values: "0+5x10"}
      - {series: 'dutyd_duties_missed_total{job="dutyd",instance="earlier",type="proposer",reason="deadline"}', values: "1x10"}
    alert_rule_test:
      - alertname: DutydMissedProposal
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical, type: proposer, reason: deadline}
            exp_annotations: &DutydMissedProposal {summary: "A proposal did not fire.", runbook_url: "docs/alerts.md#dutydmissedproposal"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_duties_missed_total{job="dutyd",instance="bad",type="attester",reason="store_error"}', values: "0x8 9 9"}
      - {series: 'dutyd_duties_missed_total{job="dutyd",instance="fenced",type="attester",reason="history_unknown"}', values: "0+5x10"}
      - {series: 'dutyd_duties_missed_total{job="dutyd",instance="reorg",type="attester",reason="already_fired"}', values: "0+5x10"}
    alert_rule_test:
      - alertname: DutydMissedDuty
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning, reason: store_error}
            exp_annotations: &DutydMissedDuty {summary: "Duties did not fire.", runbook_url: "docs/alerts.md#dutydmissedduty"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_duties_late_total{job="dutyd",instance="bad",type="proposer"}', values: "0x8 1 1"}
      - {series: 'dutyd_duties_late_total{job="dutyd",instance="restarted",type="proposer"}', values: "3x8 0 0"}
      - {series: 'dutyd_duties_late_total{job="dutyd",instance="bad",type="attester"}', values: "0+5x10"}
    alert_rule_test:
      - alertname: DutydLateProposal
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning, type: proposer}
            exp_annotations: &DutydLateProposal {summary: "A proposal fired late.", runbook_url: "docs/alerts.md#dutydlateproposal"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_epoch_resolved{job="dutyd",instance="bad",type="attester",epoch="next"}', values: "0x10"}
      - {series: 'dutyd_epoch_resolved{job="dutyd",instance="bad",type="proposer",epoch="next"}', values: "1x10"}
      - {series: 'dutyd_epoch_progress_ratio{job="dutyd",instance="bad"}', values: "0+0.09x10"}
      - {series: 'dutyd_epoch_resolved{job="dutyd",instance="first-half",type="attester",epoch="next"}', values: "0x10"}
      - {series: 'dutyd_epoch_progress_ratio{job="dutyd",instance="first-half"}', values: "0+0.05x10"}
    alert_rule_test:
      - alertname: DutydNextEpochUnresolved
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: &DutydNextEpochUnresolved {summary: "The next epoch's duties are still unresolved.", runbook_url: "docs/alerts.md#dutydnextepochunresolved"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_clock_problem{job="dutyd",instance="bad"}', values: "1x10"}
      - {series: 'dutyd_clock_problem{job="dutyd",instance="recovered"}', values: "1x8 0 0"}
      - {series: 'dutyd_warning{job="dutyd",instance="bad",kind="clock_suspect"}', values: "1x10"}
      - {series: 'dutyd_warning{job="dutyd",instance="recovered",kind="clock_suspect"}', values: "1x8 0 0"}
      - {series: 'dutyd_clock_problem{job="dutyd",instance="unsynchronized"}', values: "1x10"}
    alert_rule_test:
      - alertname: DutydClock
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: &DutydClock {summary: "The upstreams or the time sources contradict the wall clock.", runbook_url: "docs/alerts.md#dutydclock"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_store_failing{job="dutyd",instance="bad"}', values: "0x9 1"}
      - {series: 'dutyd_store_failing{job="dutyd",instance="recovered"}', values: "1x9 0"}
    alert_rule_test:
      - alertname: DutydStoreFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: &DutydStoreFailing {summary: "Writes fail or stall. No duty fires, or a restart would lose duties.", runbook_url: "docs/alerts.md#dutydstorefailing"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_upstream_state{job="dutyd",instance="bad",upstream="a",state="voting"}', values: "0x10"}
      - {series: 'dutyd_upstream_state{job="dutyd",instance="bad",upstream="a",state="syncing"}', values: "1x10"}
      - {series: 'dutyd_upstream_state{job="dutyd",instance="redundant",upstream="a",state="voting"}', values: "0x10"}
      - {series: 'dutyd_upstream_state{job="dutyd",instance="redundant",upstream="b",state="voting"}', values: "1x10"}
    alert_rule_test:
      - alertname: DutydNoVotingUpstream
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: &DutydNoVotingUpstream {summary: "No upstream confirms the chain.", runbook_url: "docs/alerts.md#dutydnovotingupstream"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_upstream_state{job="dutyd",instance="bad",upstream="a",state="voting"}', values: "0x10"}
      - {series: 'dutyd_upstream_state{job="dutyd",instance="bad",upstream="b",state="voting"}', values: "1x7 0x2"}
    alert_rule_test:
      - alertname: DutydUpstreamNotVoting
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning, upstream: a}
            exp_annotations: &DutydUpstreamNotVoting {summary: "An upstream has no vote.", runbook_url: "docs/alerts.md#dutydupstreamnotvoting"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_subscriber_max_lag_slots{job="dutyd",instance="bad"}', values: "0+5x10"}
      - {series: 'dutyd_subscriber_max_lag_slots{job="dutyd",instance="replaying"}', values: "0x9 100"}
    alert_rule_test:
      - alertname: DutydSubscriberLagging
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: &DutydSubscriberLagging {summary: "A subscriber receives its duties after their deadline.", runbook_url: "docs/alerts.md#dutydsubscriberlagging"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_subscribers{job="dutyd",instance="bad"}', values: "0x10"}
      - {series: 'dutyd_subscribers{job="dutyd",instance="gateway"}', values: "0x10"}
      - {series: 'dutyd_gateway_voting_replicas{job="dutyd",instance="gateway"}', values: "3x10"}
      - {series: 'dutyd_subscribers{job="pair",instance="spare"}', values: "0x10"}
      - {series: 'dutyd_subscribers{job="pair",instance="read"}', values: "1x10"}
      - {series: 'dutyd_gateway_voting_replicas{job="pair",instance="spare"}', values: "3x10"}
      - {series: 'dutyd_gateway_voting_replicas{job="pair",instance="read"}', values: "3x10"}
      - {series: 'dutyd_subscribers{job="dutyd",instance="reconnecting"}', values: "1x9 0"}
      - {series: 'dutyd_subscribers{job="dutyd",instance="awaiting-deposit"}', values: "0x10"}
      - {series: 'dutyd_validators{job="dutyd",instance="bad",state="active"}', values: "4x10"}
      - {series: 'dutyd_validators{job="dutyd",instance="reconnecting",state="active"}', values: "4x10"}
      - {series: 'dutyd_validators{job="dutyd",instance="awaiting-deposit",state="active"}', values: "0x10"}
    alert_rule_test:
      - alertname: DutydNoSubscriber
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: &DutydNoSubscriber {summary: "No subscriber receives the fired duties.", runbook_url: "docs/alerts.md#dutydnosubscriber"}
          - exp_labels: {job: dutyd, instance: gateway, severity: critical}
            exp_annotations: *DutydNoSubscriber
  - interval: 1m
    input_series:
      - {series: 'dutyd_fault_injection{job="dutyd",instance="bad"}', values: "1x10"}
      - {series: 'dutyd_fault_injection{job="dutyd",instance="production"}', values: "0x10"}
    alert_rule_test:
      - alertname: DutydFaultInjection
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: &DutydFaultInjection {summary: "dutyd runs with a fault file.", runbook_url: "docs/alerts.md#dutydfaultinjection"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_proposals_lost_unresolved_total{job="dutyd",instance="bad"}', values: "0x8 1 1"}
      - {series: 'dutyd_proposals_lost_unresolved_total{job="dutyd",instance="earlier"}', values: "1x10"}
    alert_rule_test:
      - alertname: DutydMissedProposal
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: *DutydMissedProposal
  - interval: 1m
    input_series:
      - {series: 'dutyd_clock_problem{job="dutyd",instance="bad"}', values: "1x10"}
      - {series: 'dutyd_clock_problem{job="dutyd",instance="suspect"}', values: "1x10"}
      - {series: 'dutyd_warning{job="dutyd",instance="suspect",kind="clock_suspect"}', values: "1x10"}
      - {series: 'dutyd_clock_problem{job="dutyd",instance="rebooted"}', values: "0x5 1x4"}
    alert_rule_test:
      - alertname: DutydTimeSourcesFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: &DutydTimeSourcesFailing {summary: "The time sources fail, so proposals wait for max-drift.", runbook_url: "docs/alerts.md#dutydtimesourcesfailing"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_store_sync_duration_seconds_bucket{job="dutyd",instance="bad",le="0.05"}', values: "0+8x10"}
      - {series: 'dutyd_store_sync_duration_seconds_count{job="dutyd",instance="bad"}', values: "0+10x10"}
      - {series: 'dutyd_store_sync_duration_seconds_bucket{job="dutyd",instance="outlier",le="0.05"}', values: "0+19x10"}
      - {series: 'dutyd_store_sync_duration_seconds_count{job="dutyd",instance="outlier"}', values: "0+20x10"}
      - {series: 'dutyd_store_sync_duration_seconds_bucket{job="dutyd",instance="idle",le="0.05"}', values: "0x10"}
      - {series: 'dutyd_store_sync_duration_seconds_count{job="dutyd",instance="idle"}', values: "0x10"}
    alert_rule_test:
      - alertname: DutydSlowSync
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: &DutydSlowSync {summary: "Over 10% of the syncs take more than 50 ms.", runbook_url: "docs/alerts.md#dutydslowsync"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_warning{job="dutyd",instance="bad",kind="old_head"}', values: "0x9 1"}
      - {series: 'dutyd_warning{job="dutyd",instance="recovered",kind="old_head"}', values: "1x9 0"}
      - {series: 'dutyd_warning{job="dutyd",instance="bad",kind="split"}', values: "0x8 1 1"}
      - {series: 'dutyd_warning{job="dutyd",instance="reorg",kind="split"}', values: "0x9 1"}
      - {series: 'dutyd_warning{job="dutyd",instance="bad",kind="stream_closed"}', values: "1x10"}
      - {series: 'dutyd_warning{job="dutyd",instance="restarting",kind="stream_closed"}', values: "0x8 1 1"}
    alert_rule_test:
      - alertname: DutydOldHead
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning, kind: old_head}
            exp_annotations: &DutydOldHead {summary: "The newest known block is 8 or more slots old.", runbook_url: "docs/alerts.md#dutydoldhead"}
      - alertname: DutydUpstreamSplit
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning, kind: split}
            exp_annotations: &DutydUpstreamSplit {summary: "The upstreams follow different forks.", runbook_url: "docs/alerts.md#dutydupstreamsplit"}
      - alertname: DutydUpstreamStreamClosed
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning, kind: stream_closed}
            exp_annotations: &DutydUpstreamStreamClosed {summary: "An upstream answers but sends no events.", runbook_url: "docs/alerts.md#dutydupstreamstreamclosed"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_duties_unverified_total{job="dutyd",instance="bad",type="attester"}', values: "0x8 5 5"}
      - {series: 'dutyd_duties_unverified_total{job="dutyd",instance="earlier",type="attester"}', values: "5x10"}
    alert_rule_test:
      - alertname: DutydUnverifiedFirings
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: &DutydUnverifiedFirings {summary: "Duties fired under a root that no upstream confirmed.", runbook_url: "docs/alerts.md#dutydunverifiedfirings"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_validators{job="dutyd",instance="bad",state="unknown"}', values: "1x70"}
      - {series: 'dutyd_validators{job="dutyd",instance="added",state="unknown"}', values: "0x40 1x30"}
      - {series: 'dutyd_validators{job="dutyd",instance="queued",state="pending"}', values: "1x70"}
    alert_rule_test:
      - alertname: DutydUnknownValidator
        eval_time: 70m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: info, state: unknown}
            exp_annotations: &DutydUnknownValidator {summary: "The chain does not know a listed validator.", runbook_url: "docs/alerts.md#dutydunknownvalidator"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_warning{job="dutyd",instance="bad",kind="unlisted_validators"}', values: "1x12"}
      - {series: 'dutyd_warning{job="dutyd",instance="recent",kind="unlisted_validators"}', values: "0x6 1x5"}
    alert_rule_test:
      - alertname: DutydUnlistedValidators
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, kind: unlisted_validators, severity: warning}
            exp_annotations: {summary: "A reload or a restart would remove validators of a handover.", runbook_url: "docs/alerts.md#dutydunlistedvalidators"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_warning{job="dutyd",instance="bad",kind="released_validators"}', values: "1x4"}
      - {series: 'dutyd_warning{job="dutyd",instance="recent",kind="released_validators"}', values: "0x3 1"}
    alert_rule_test:
      - alertname: DutydReleasedValidators
        eval_time: 4m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, kind: released_validators, severity: warning}
            exp_annotations: {summary: "The node does not fire listed validators that a handover has moved away.", runbook_url: "docs/alerts.md#dutydreleasedvalidators"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_reload_failed{job="dutyd",instance="bad"}', values: "0x9 1"}
      - {series: 'dutyd_reload_failed{job="dutyd",instance="corrected"}', values: "1x9 0"}
    alert_rule_test:
      - alertname: DutydReloadFailed
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: &DutydReloadFailed {summary: "The last reload failed, so the files are not in use.", runbook_url: "docs/alerts.md#dutydreloadfailed"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_validator_poll_failed{job="dutyd",instance="bad"}', values: "0x6 1x3"}
      - {series: 'dutyd_validator_poll_failed{job="dutyd",instance="one-poll"}', values: "0x9 1"}
      - {series: 'dutyd_validator_poll_failed{job="dutyd",instance="corrected"}', values: "1x9 0"}
      - {series: 'dutyd_tls_certificate_expiry_timestamp_seconds{job="dutyd",instance="bad"}', values: "600000x10"}
      - {series: 'dutyd_tls_certificate_expiry_timestamp_seconds{job="dutyd",instance="renewed"}', values: "600000x9 700000"}
      - {series: 'dutyd_tls_certificate_expiry_timestamp_seconds{job="dutyd",instance="plain"}', values: "0x10"}
    alert_rule_test:
      - alertname: DutydValidatorPollFailed
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: {summary: "The validator list is unreadable, empty or partial, so the previous one is in use.", runbook_url: "docs/alerts.md#dutydvalidatorpollfailed"}
      - alertname: DutydCertificateExpiring
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: {summary: "The TLS certificate expires within a week.", runbook_url: "docs/alerts.md#dutydcertificateexpiring"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_store_free_bytes{job="dutyd",instance="bad"}', values: "1000000000x10"}
      - {series: 'dutyd_store_free_bytes{job="dutyd",instance="starting"}', values: "2000000000x9 0"}
    alert_rule_test:
      - alertname: DutydLowDiskSpace
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: {summary: "The data directory has less than 1 GiB of free space.", runbook_url: "docs/alerts.md#dutydlowdiskspace"}
  # Prometheus was down for longer than its lookback of 5 minutes.
  - interval: 1m
    input_series:
      - {series: 'dutyd_quorum_margin{job="dutyd-quorum",instance="e",cluster_id="x"}', values: "-1 -1 _x7 -1 -1"}
    alert_rule_test:
      - alertname: DutydQuorumLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster_id: x, severity: critical}
            exp_annotations: {summary: "Too few operators can fire the cluster's duties.", runbook_url: "docs/alerts.md#dutydquorumlost"}
  # Cluster x has lost its quorum, y its margin, and z has an operator on a fork. The others are healthy but for one sample.
  - interval: 1m
    input_series:
      - {series: 'dutyd_quorum_margin{job="dutyd-quorum",instance="e",cluster_id="x"}', values: "1x8 -1 -1"}
      - {series: 'dutyd_quorum_margin{job="dutyd-quorum",instance="e",cluster_id="y"}', values: "0x10"}
      - {series: 'dutyd_quorum_margin{job="dutyd-quorum",instance="e",cluster_id="reorg"}', values: "1x9 -1"}
      - {series: 'dutyd_quorum_dissenting_operators{job="dutyd-quorum",instance="e",cluster_id="z"}', values: "1x10"}
      - {series: 'dutyd_quorum_dissenting_operators{job="dutyd-quorum",instance="e",cluster_id="reorg"}', values: "0x9 2"}
    alert_rule_test:
      - alertname: DutydMarginLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster_id: x, severity: warning}
            exp_annotations: &DutydMarginLost {summary: "The cluster cannot lose another operator.", runbook_url: "docs/alerts.md#dutydmarginlost"}
          - exp_labels: {cluster_id: y, severity: warning}
            exp_annotations: *DutydMarginLost
      - alertname: DutydQuorumLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster_id: x, severity: critical}
            exp_annotations: {summary: "Too few operators can fire the cluster's duties.", runbook_url: "docs/alerts.md#dutydquorumlost"}
      - alertname: DutydOperatorSplit
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster_id: z, severity: critical}
            exp_annotations: {summary: "The cluster's operators follow different forks.", runbook_url: "docs/alerts.md#dutydoperatorsplit"}
  - interval: 6s
    input_series:
      - {series: 'up{job="dutyd-quorum",instance="down"}', values: "0x100"}
      - {series: 'dutyd_quorum_complete{job="dutyd-quorum",instance="incomplete"}', values: "0x100"}
      - {series: 'dutyd_quorum_report_age_seconds{job="dutyd-quorum",instance="late"}', values: "0+6x100"}
      - {series: 'up{job="dutyd-quorum",instance="restarted"}', values: "1x85 0 0 1x12"}
      - {series: 'dutyd_quorum_complete{job="dutyd-quorum",instance="restarted"}', values: "1x87 0 1x11"}
      - {series: 'dutyd_quorum_report_age_seconds{job="dutyd-quorum",instance="restarted"}', values: "5x100"}
    alert_rule_test:
      - alertname: DutydQuorumUnknown
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd-quorum, instance: down, severity: critical}
            exp_annotations: &DutydQuorumUnknown {summary: "A lost quorum would raise its alert late or never.", runbook_url: "docs/alerts.md#dutydquorumunknown"}
          - exp_labels: {job: dutyd-quorum, instance: incomplete, severity: critical}
            exp_annotations: *DutydQuorumUnknown
          - exp_labels: {job: dutyd-quorum, instance: late, severity: critical}
            exp_annotations: *DutydQuorumUnknown
  # Every second scrape of "bad" fails. The restarts of "fast" fall between the scrapes, and it is ready at each.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="bad"}', values: "1 0 1 0 1 0 1 0 1 0 1"}
      - {series: 'dutyd_ready{job="dutyd",instance="bad"}', values: "0 stale 0 stale 0 stale 0 stale 0 stale 0"}
      - {series: 'process_start_time_seconds{job="dutyd",instance="fast"}', values: "0+60x10"}
      - {series: 'up{job="dutyd",instance="upgraded"}', values: "1x3 0 1 1 0 1x2"}
      - {series: 'process_start_time_seconds{job="dutyd",instance="upgraded"}', values: "0x3 stale 290 290 stale 470x2"}
      - {series: 'dutyd_ready{job="dutyd",instance="additions"}', values: "0x10"}
      - {series: 'dutyd_duty_type_ready{job="dutyd",instance="additions",type="attester"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="disabled"}', values: "0x10"}
      - {series: 'dutyd_duty_type_ready{job="dutyd",instance="disabled",type="attester"}', values: "1x10"}
      - {series: 'dutyd_duty_type_ready{job="dutyd",instance="disabled",type="sync_message"}', values: "0x10"}
    alert_rule_test:
      - alertname: DutydDown
        eval_time: 10m
        exp_alerts:
          - {exp_labels: {job: dutyd, instance: bad, severity: critical}, exp_annotations: *DutydDown}
      - alertname: DutydNotReady
        eval_time: 10m
        exp_alerts:
          - {exp_labels: {job: dutyd, instance: bad, severity: critical}, exp_annotations: *DutydNotReady}
          - {exp_labels: {job: dutyd, instance: disabled, severity: critical}, exp_annotations: *DutydNotReady}
      - alertname: DutydCrashLoop
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: fast, severity: critical}
            exp_annotations: {summary: "dutyd has restarted three times in 10 minutes.", runbook_url: "docs/alerts.md#dutydcrashloop"}
  # The process "gap" counts its downtime's slots before its first scrape.
  - interval: 1m
    input_series:
      - {series: 'dutyd_proposer_unknown_slots_total{job="dutyd",instance="outage"}', values: "0x18 1 2"}
      - {series: 'dutyd_proposer_unknown_slots_total{job="dutyd",instance="gap"}', values: "_x17 40x2"}
      - {series: 'process_start_time_seconds{job="dutyd",instance="gap"}', values: "_x17 1000x2"}
      - {series: 'dutyd_proposer_unknown_slots_total{job="dutyd",instance="earlier"}', values: "40x20"}
      - {series: 'process_start_time_seconds{job="dutyd",instance="earlier"}', values: "0x20"}
    alert_rule_test:
      - alertname: DutydUnknownProposer
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: outage, severity: warning}
            exp_annotations: &DutydUnknownProposer {summary: "A slot ended with an unknown proposer, so a proposal can be lost.", runbook_url: "docs/alerts.md#dutydunknownproposer"}
          - exp_labels: {job: dutyd, instance: gap, severity: warning}
            exp_annotations: *DutydUnknownProposer
  # Two consecutive processes each count one miss before their first scrape. A crash hides the outcome of a proposal.
  - interval: 1m
    input_series:
      - {series: 'dutyd_duties_missed_total{job="dutyd",instance="bad",type="proposer",reason="deadline"}', values: "1x20"}
      - {series: 'process_start_time_seconds{job="dutyd",instance="bad"}', values: "0x17 1080x2"}
      - {series: 'dutyd_duties_missed_total{job="dutyd",instance="earlier",type="proposer",reason="deadline"}', values: "1x20"}
      - {series: 'process_start_time_seconds{job="dutyd",instance="earlier"}', values: "0x20"}
      - {series: 'dutyd_duties_unconfirmed_total{job="dutyd",instance="bad",type="proposer"}', values: "0x17 1x2"}
    alert_rule_test:
      - alertname: DutydMissedProposal
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical, type: proposer, reason: deadline}
            exp_annotations: *DutydMissedProposal
          - exp_labels: {job: dutyd, instance: bad, severity: critical, type: proposer}
            exp_annotations: *DutydMissedProposal
      - alertname: DutydMissedDuty
        eval_time: 20m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning, reason: deadline}
            exp_annotations: *DutydMissedDuty
  - interval: 1m
    input_series:
      - {series: 'dutyd_warning{job="dutyd",instance="bad",kind="no_spare_replica"}', values: "0x7 1x2"}
      - {series: 'dutyd_warning{job="dutyd",instance="restarted",kind="no_spare_replica"}', values: "0x9 1"}
    alert_rule_test:
      - alertname: DutydNoSpareReplica
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: {summary: "The gateway cannot lose another replica.", runbook_url: "docs/alerts.md#dutydnosparereplica"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="bad"}', values: "1x7 0x2"}
      - {series: 'dutyd_warning{job="dutyd",instance="bad",kind="no_spare_replica"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="two replicas"}', values: "1x10"}
      - {series: 'dutyd_warning{job="dutyd",instance="two replicas",kind="no_spare_replica"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="fenced node"}', values: "0x10"}
      - {series: 'dutyd_warning{job="dutyd",instance="fenced node",kind="no_spare_replica"}', values: "0x10"}
    alert_rule_test:
      - alertname: DutydNoReplicaQuorum
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: {summary: "Fewer than two replicas of the gateway are voting.", runbook_url: "docs/alerts.md#dutydnoreplicaquorum"}
  # Each gateway is down at the 21st sample. The replicas of "bad" fire a proposal then, and the others before and after it.
  - interval: 15s
    input_series:
      - {series: 'dutyd_duties_fired_total{job="bad",instance="bad-0",type="proposer"}', values: "7x19 8x30"}
      - {series: 'dutyd_duties_fired_total{job="bad",instance="bad-1",type="proposer"}', values: "7x19 8x30"}
      - {series: 'dutyd_duties_fired_total{job="bad",instance="bad-2",type="proposer"}', values: "7x19 8x30"}
      - {series: 'dutyd_duties_fired_total{job="bad",instance="bad",type="proposer"}', values: "5x19 _ 0x29"}
      - {series: 'dutyd_gateway_voting_replicas{job="bad",instance="bad"}', values: "3x19 _ 3x29"}
      - {series: 'process_start_time_seconds{job="bad",instance="bad"}', values: "1x19 _ 310x29"}
      - {series: 'dutyd_duties_fired_total{job="restarted",instance="restarted-0",type="proposer"}', values: "7x16 8x5 9x27"}
      - {series: 'dutyd_duties_fired_total{job="restarted",instance="restarted-1",type="proposer"}', values: "7x16 8x5 9x27"}
      - {series: 'dutyd_duties_fired_total{job="restarted",instance="restarted-2",type="proposer"}', values: "7x16 8x5 9x27"}
      - {series: 'dutyd_duties_fired_total{job="restarted",instance="restarted",type="proposer"}', values: "5x16 6x2 _ 0x1 1x27"}
      - {series: 'dutyd_gateway_voting_replicas{job="restarted",instance="restarted"}', values: "3x19 _ 3x29"}
      - {series: 'process_start_time_seconds{job="restarted",instance="restarted"}', values: "1x19 _ 310x29"}
    alert_rule_test:
      - alertname: DutydProposalInGatewayDowntime
        eval_time: 12m
        exp_alerts:
          - exp_labels: {job: bad, severity: warning}
            exp_annotations: {summary: "Replicas fired a proposal that a restarted gateway has not counted.", runbook_url: "docs/alerts.md#dutydproposalingatewaydowntime"}
