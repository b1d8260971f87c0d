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
            exp_annotations: &DutydDown {summary: "Prometheus cannot scrape dutyd.", runbook_url: "docs/operations.md#dutyddown"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="bad"}', values: "0x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="fenced"}', values: "1x2 0x7"}
    alert_rule_test:
      - alertname: DutydNotReady
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: &DutydNotReady {summary: "dutyd has not been ready for longer than a fence lasts.", runbook_url: "docs/operations.md#dutydnotready"}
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
            exp_annotations: &DutydMissedProposal {summary: "A proposal did not fire.", runbook_url: "docs/operations.md#dutydmissedproposal"}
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
            exp_annotations: &DutydMissedDuty {summary: "Duties did not fire.", runbook_url: "docs/operations.md#dutydmissedduty"}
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
            exp_annotations: &DutydLateProposal {summary: "A proposal fired late.", runbook_url: "docs/operations.md#dutydlateproposal"}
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
            exp_annotations: &DutydNextEpochUnresolved {summary: "The next epoch's duties are still unresolved.", runbook_url: "docs/operations.md#dutydnextepochunresolved"}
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
            exp_annotations: &DutydClock {summary: "The upstreams or the time sources contradict the wall clock.", runbook_url: "docs/operations.md#dutydclock"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_store_failing{job="dutyd",instance="bad"}', values: "0x9 1"}
      - {series: 'dutyd_store_failing{job="dutyd",instance="recovered"}', values: "1x9 0"}
    alert_rule_test:
      - alertname: DutydStoreFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: &DutydStoreFailing {summary: "Writes fail or stall. No duty fires, or a restart would lose duties.", runbook_url: "docs/operations.md#dutydstorefailing"}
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
            exp_annotations: &DutydNoVotingUpstream {summary: "No upstream confirms the chain.", runbook_url: "docs/operations.md#dutydnovotingupstream"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_upstream_state{job="dutyd",instance="bad",upstream="a",state="voting"}', values: "0x10"}
      - {series: 'dutyd_upstream_state{job="dutyd",instance="bad",upstream="b",state="voting"}', values: "1x7 0x2"}
    alert_rule_test:
      - alertname: DutydUpstreamNotVoting
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning, upstream: a}
            exp_annotations: &DutydUpstreamNotVoting {summary: "An upstream has no vote.", runbook_url: "docs/operations.md#dutydupstreamnotvoting"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_subscriber_max_lag_slots{job="dutyd",instance="bad"}', values: "0+5x10"}
      - {series: 'dutyd_subscriber_max_lag_slots{job="dutyd",instance="replaying"}', values: "0x9 100"}
    alert_rule_test:
      - alertname: DutydSubscriberLagging
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: &DutydSubscriberLagging {summary: "A subscriber receives its duties after their deadline.", runbook_url: "docs/operations.md#dutydsubscriberlagging"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_subscribers{job="dutyd",instance="bad"}', values: "0x10"}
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
            exp_annotations: &DutydNoSubscriber {summary: "No subscriber receives the fired duties.", runbook_url: "docs/operations.md#dutydnosubscriber"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_fault_injection{job="dutyd",instance="bad"}', values: "1x10"}
      - {series: 'dutyd_fault_injection{job="dutyd",instance="production"}', values: "0x10"}
    alert_rule_test:
      - alertname: DutydFaultInjection
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: &DutydFaultInjection {summary: "dutyd runs with a fault file.", runbook_url: "docs/operations.md#dutydfaultinjection"}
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
            exp_annotations: &DutydTimeSourcesFailing {summary: "The time sources fail, so proposals wait for max-drift.", runbook_url: "docs/operations.md#dutydtimesourcesfailing"}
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
            exp_annotations: &DutydSlowSync {summary: "Over 10% of the syncs take more than 50 ms.", runbook_url: "docs/operations.md#dutydslowsync"}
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
            exp_annotations: &DutydOldHead {summary: "The newest known block is 8 or more slots old.", runbook_url: "docs/operations.md#dutydoldhead"}
      - alertname: DutydUpstreamSplit
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning, kind: split}
            exp_annotations: &DutydUpstreamSplit {summary: "The upstreams follow different forks.", runbook_url: "docs/operations.md#dutydupstreamsplit"}
      - alertname: DutydUpstreamStreamClosed
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning, kind: stream_closed}
            exp_annotations: &DutydUpstreamStreamClosed {summary: "An upstream answers but sends no events.", runbook_url: "docs/operations.md#dutydupstreamstreamclosed"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_duties_unverified_total{job="dutyd",instance="bad",type="attester"}', values: "0x8 5 5"}
      - {series: 'dutyd_duties_unverified_total{job="dutyd",instance="earlier",type="attester"}', values: "5x10"}
    alert_rule_test:
      - alertname: DutydUnverifiedFirings
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: &DutydUnverifiedFirings {summary: "Duties fired under a root that no upstream confirmed.", runbook_url: "docs/operations.md#dutydunverifiedfirings"}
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
            exp_annotations: &DutydUnknownValidator {summary: "The chain does not know a listed validator.", runbook_url: "docs/operations.md#dutydunknownvalidator"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_reload_failed{job="dutyd",instance="bad"}', values: "0x9 1"}
      - {series: 'dutyd_reload_failed{job="dutyd",instance="corrected"}', values: "1x9 0"}
    alert_rule_test:
      - alertname: DutydReloadFailed
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: &DutydReloadFailed {summary: "The last reload failed, so the files are not in use.", runbook_url: "docs/operations.md#dutydreloadfailed"}
  - interval: 1m
    input_series:
      - {series: 'dutyd_store_free_bytes{job="dutyd",instance="bad"}', values: "1000000000x10"}
      - {series: 'dutyd_store_free_bytes{job="dutyd",instance="starting"}', values: "2000000000x9 0"}
    alert_rule_test:
      - alertname: DutydLowDiskSpace
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: {summary: "The data directory has less than 1 GiB of free space.", runbook_url: "docs/operations.md#dutydlowdiskspace"}
  # Cluster x loses two operators: c is down, and d leaves the list of targets. Cluster y has never reached its fourth.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="y"}', values: "4x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="awaiting-deposit"}', values: "0x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="a",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="y"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="b",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1 1 0x8"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1 1 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "1 1 stale"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1 1 stale"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1 1 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "1 1 stale"}
      - {series: 'up{job="dutyd",instance="e"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="e"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="e",cluster_id="y"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="e",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="f"}', values: "0x10"}
    alert_rule_test:
      - alertname: DutydMarginLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster_id: x, severity: warning}
            exp_annotations: &DutydMarginLost {summary: "The cluster cannot lose another operator.", runbook_url: "docs/operations.md#dutydmarginlost"}
          - exp_labels: {cluster_id: y, severity: warning}
            exp_annotations: *DutydMarginLost
      - alertname: DutydQuorumLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster_id: x, severity: critical}
            exp_annotations: &DutydQuorumLost {summary: "Too few operators can fire the cluster's duties.", runbook_url: "docs/operations.md#dutydquorumlost"}
      - alertname: DutydOperatorSplit
        eval_time: 10m
        exp_alerts: []
  # Three operators are on a fork.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="a",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="b",epoch_number="7",root="0xb"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="c",epoch_number="7",root="0xb"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="d",epoch_number="7",root="0xb"}', values: "1x10"}
    alert_rule_test:
      - alertname: DutydMarginLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster_id: x, severity: warning}
            exp_annotations: *DutydMarginLost
      - alertname: DutydQuorumLost
        eval_time: 10m
        exp_alerts: []
      - alertname: DutydOperatorSplit
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster_id: x, severity: critical}
            exp_annotations: &DutydOperatorSplit {summary: "The cluster's operators follow different forks.", runbook_url: "docs/operations.md#dutydoperatorsplit"}
  # The operators agree on the attestations, and are split on the proposals.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="a",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'dutyd_proposer_root_info{job="dutyd",instance="a",epoch_number="7",root="0xc"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="b",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'dutyd_proposer_root_info{job="dutyd",instance="b",epoch_number="7",root="0xc"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="c",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'dutyd_proposer_root_info{job="dutyd",instance="c",epoch_number="7",root="0xd"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="d",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'dutyd_proposer_root_info{job="dutyd",instance="d",epoch_number="7",root="0xd"}', values: "1x10"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 10m
        exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: -1}]
  # One operator is already in the next epoch, one confirms no root, and cluster z is monitored by one of its operators only.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="z"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="a",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="b",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="c",epoch_number="8",root="0xb"}', values: "1x10"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "4x10"}
    alert_rule_test:
      - alertname: DutydMarginLost
        eval_time: 10m
        exp_alerts: []
      - alertname: DutydQuorumLost
        eval_time: 10m
        exp_alerts: []
      - alertname: DutydOperatorSplit
        eval_time: 10m
        exp_alerts: []
  # Without clusters=true, two operators have never answered.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="a",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'dutyd_validators{job="dutyd",instance="a",state="active"}', values: "4x10"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="b",epoch_number="7",root="0xa"}', values: "1x10"}
      - {series: 'dutyd_validators{job="dutyd",instance="b",state="active"}', values: "4x10"}
      - {series: 'up{job="dutyd",instance="c"}', values: "0x10"}
      - {series: 'up{job="dutyd",instance="d"}', values: "0x10"}
    alert_rule_test:
      - alertname: DutydMarginLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: *DutydMarginLost
      - alertname: DutydQuorumLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: *DutydQuorumLost
      - alertname: DutydOperatorSplit
        eval_time: 10m
        exp_alerts: []
  # Operator c has fenced a validator, and d does not list one.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "8x10"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "8x10"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "8x10"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "7x10"}
      - {series: 'dutyd_cluster_fenced_validators{job="dutyd",instance="c",cluster_id="x"}', values: "1x10"}
    alert_rule_test:
      - alertname: DutydQuorumLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster_id: x, severity: critical}
            exp_annotations: *DutydQuorumLost
  # Operator d lists a wrong index instead of a right one. From minute 5 on, so does c.
  - interval: 1m
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "8x10"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="a",cluster_id="x"}', values: "71x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "8x10"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="b",cluster_id="x"}', values: "71x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "8x10"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="c",cluster_id="x"}', values: "71x4 93x5"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "8x10"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="d",cluster_id="x"}', values: "93x10"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 4m
        exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: 0}]
      - expr: dutyd:cluster:margin
        eval_time: 10m
        exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: -1}]
  # One validator exits as another is activated, between the scrapes of operators b and c.
  - interval: 6s
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x20"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "8x20"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="a",cluster_id="x"}', values: "71x9 93x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x20"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "8x20"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="b",cluster_id="x"}', values: "71x9 93x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x20"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "8x20"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="c",cluster_id="x"}', values: "71x10 93x9"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x20"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "8x20"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="d",cluster_id="x"}', values: "71x10 93x9"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 1m
        exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: 1}]
      - expr: dutyd:cluster:margin
        eval_time: 2m
        exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: 1}]
  # A restart of Prometheus ends series without a staleness marker. Operator c stops and d drops the cluster during one.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "8x4"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "8x4"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1 0x3"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "8"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "8"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 2m
        exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: -1}]
  # An epoch starts during such a restart, and operators c and d then follow a fork. A split before the restart no longer counts.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "8x4"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="a",epoch_number="1",root="0x1"}', values: "1"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="a",epoch_number="2",root="0x2"}', values: "_ 1x3"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "8x4"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="b",epoch_number="1",root="0x1"}', values: "1"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="b",epoch_number="2",root="0x2"}', values: "_ 1x3"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "8x4"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="c",epoch_number="1",root="0x1"}', values: "1"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="c",epoch_number="2",root="0x3"}', values: "_ 1x3"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "8x4"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="d",epoch_number="1",root="0x1"}', values: "1"}
      - {series: 'dutyd_dependent_root_info{job="dutyd",instance="d",epoch_number="2",root="0x3"}', values: "_ 1x3"}
      - {series: 'dutyd:cluster_root:operators{cluster_id="x",epoch_number="0",root="0x4"}', values: "2"}
      - {series: 'dutyd:cluster_root:operators{cluster_id="x",epoch_number="0",root="0x5"}', values: "2"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 2m
        exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: -1}]
  # Each target gets another label during such a restart.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1"}
      - {series: 'dutyd_slot{job="dutyd",instance="a"}', values: "5"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "8"}
      - {series: 'up{job="dutyd",instance="a",zone="z"}', values: "_ 1x3"}
      - {series: 'dutyd_ready{job="dutyd",instance="a",zone="z"}', values: "_ 1x3"}
      - {series: 'dutyd_slot{job="dutyd",instance="a",zone="z"}', values: "_ 5x3"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",zone="z",cluster_id="x"}', values: "_ 8x3"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1"}
      - {series: 'dutyd_slot{job="dutyd",instance="b"}', values: "5"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "8"}
      - {series: 'up{job="dutyd",instance="b",zone="z"}', values: "_ 1x3"}
      - {series: 'dutyd_ready{job="dutyd",instance="b",zone="z"}', values: "_ 1x3"}
      - {series: 'dutyd_slot{job="dutyd",instance="b",zone="z"}', values: "_ 5x3"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",zone="z",cluster_id="x"}', values: "_ 8x3"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1"}
      - {series: 'dutyd_slot{job="dutyd",instance="c"}', values: "5"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "8"}
      - {series: 'up{job="dutyd",instance="c",zone="z"}', values: "_ 1x3"}
      - {series: 'dutyd_ready{job="dutyd",instance="c",zone="z"}', values: "_ 1 1 0 0"}
      - {series: 'dutyd_slot{job="dutyd",instance="c",zone="z"}', values: "_ 5x3"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",zone="z",cluster_id="x"}', values: "_ 8x3"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 2m
        exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: 0}]
      - expr: dutyd:cluster:margin
        eval_time: 4m
        exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: -1}]
  # All operators drop the cluster during such a restart.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x12"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x12"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "8"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x12"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x12"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "8"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x12"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x12"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "8"}
    alert_rule_test:
      - {alertname: DutydQuorumLost, eval_time: 3m}
      - {alertname: DutydQuorumLost, eval_time: 8m}
  # Such a restart removes the scrape parameter clusters, and operators c and d, which were down, then return.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x9"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x9"}
      - {series: 'dutyd_validators{job="dutyd",instance="a",state="active"}', values: "8x9"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "8 8"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x9"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x9"}
      - {series: 'dutyd_validators{job="dutyd",instance="b",state="active"}', values: "8x9"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "8 8"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1 0 1x7"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1 stale 1x7"}
      - {series: 'dutyd_validators{job="dutyd",instance="c",state="active"}', values: "8 stale 8x7"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "8 stale"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1 0 1x7"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1 stale 1x7"}
      - {series: 'dutyd_validators{job="dutyd",instance="d",state="active"}', values: "8 stale 8x7"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "8 stale"}
    promql_expr_test:
      - {expr: "dutyd:cluster:margin", eval_time: 3m, exp_samples: [{labels: "dutyd:cluster:margin", value: 1}]}
      - {expr: "dutyd:cluster:margin", eval_time: 9m, exp_samples: [{labels: "dutyd:cluster:margin", value: 1}]}
  # Each target gets another label during such a restart, and a validator exits.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a",zone="z"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="a",zone="z"}', values: "1x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",zone="z",cluster_id="x"}', values: "7x4"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="a",cluster_id="x"}', values: "88"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="a",zone="z",cluster_id="x"}', values: "_ 77x3"}
      - {series: 'up{job="dutyd",instance="b",zone="z"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="b",zone="z"}', values: "1x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",zone="z",cluster_id="x"}', values: "7x4"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="b",cluster_id="x"}', values: "88"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="b",zone="z",cluster_id="x"}', values: "_ 77x3"}
      - {series: 'up{job="dutyd",instance="c",zone="z"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="c",zone="z"}', values: "1x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",zone="z",cluster_id="x"}', values: "7x4"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="c",cluster_id="x"}', values: "88"}
      - {series: 'dutyd_cluster_validators_checksum{job="dutyd",instance="c",zone="z",cluster_id="x"}', values: "_ 77x3"}
    promql_expr_test:
      - {expr: "dutyd:cluster:margin", eval_time: 3m, exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: 0}]}
  # Operator d is on another chain.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_slot{job="dutyd",instance="a"}', values: "800+5x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "8x10"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_slot{job="dutyd",instance="b"}', values: "801+5x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "8x10"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_slot{job="dutyd",instance="c"}', values: "800+5x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "8x10"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_slot{job="dutyd",instance="d"}', values: "400+5x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "8x10"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 10m
        exp_samples:
          - {labels: 'dutyd:cluster:margin{cluster_id="x"}', value: 0}
  # Operator d disables a duty type that the others fire, and all four disable one that only another cluster fires.
  - interval: 1m
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="e"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="e",cluster_id="y"}', values: "8x10"}
      - {series: 'dutyd_duty_type_disabled{job="dutyd",instance="e",type="payload_attester"}', values: "0x10"}
      - {series: 'dutyd_duty_type_disabled{job="dutyd",instance="e",type="sync_message"}', values: "0x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "8x10"}
      - {series: 'dutyd_duty_type_disabled{job="dutyd",instance="a",type="payload_attester"}', values: "1x10"}
      - {series: 'dutyd_duty_type_disabled{job="dutyd",instance="a",type="sync_message"}', values: "0x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "8x10"}
      - {series: 'dutyd_duty_type_disabled{job="dutyd",instance="b",type="payload_attester"}', values: "1x10"}
      - {series: 'dutyd_duty_type_disabled{job="dutyd",instance="b",type="sync_message"}', values: "0x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "8x10"}
      - {series: 'dutyd_duty_type_disabled{job="dutyd",instance="c",type="payload_attester"}', values: "1x10"}
      - {series: 'dutyd_duty_type_disabled{job="dutyd",instance="c",type="sync_message"}', values: "0x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "8x10"}
      - {series: 'dutyd_duty_type_disabled{job="dutyd",instance="d",type="payload_attester"}', values: "1x10"}
      - {series: 'dutyd_duty_type_disabled{job="dutyd",instance="d",type="sync_message"}', values: "1x10"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 10m
        exp_samples:
          - {labels: 'dutyd:cluster:margin{cluster_id="x"}', value: 0}
  # Operator d is not ready, and has missed an exit.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "7x10"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "7x10"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "7x10"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "0x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "8x10"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 10m
        exp_samples:
          - {labels: 'dutyd:cluster:margin{cluster_id="x"}', value: 0}
  # Operators c and d drop cluster x, and all four drop cluster y.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="y"}', values: "4 4 stale"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "4x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="y"}', values: "4 4 stale"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "4 4 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="y"}', values: "4 4 stale"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "4 4 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="y"}', values: "4 4 stale"}
    alert_rule_test:
      - alertname: DutydQuorumLost
        eval_time: 10m
        exp_alerts:
          - exp_labels: {cluster_id: x, severity: critical}
            exp_annotations: *DutydQuorumLost
  # An operator has a process for each of three clusters. It empties two lists, and stops those processes.
  - interval: 1m
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "4x10"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x3 0x6"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x3 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="y"}', values: "4 4 stale"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x3 0x6"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x3 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="z"}', values: "4 4 stale"}
    promql_expr_test:
      - expr: min_over_time(dutyd:cluster:margin[4m])
        eval_time: 10m
        exp_samples: []
  # While operator d is down, the validators of cluster x exit, and the others drop cluster y.
  - interval: 1m
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "4x3 0x6"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="y"}', values: "4x3 stale"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "4x3 0x6"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="y"}', values: "4x3 stale"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "4x3 0x6"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="y"}', values: "4x3 stale"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1 1 0x8"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1 1 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "4 4 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="y"}', values: "4 4 stale"}
    promql_expr_test:
      - expr: min_over_time(dutyd:cluster:margin[4m])
        eval_time: 10m
        exp_samples: []
  # Operators c and d stop before the cluster's first validator activates.
  - interval: 1m
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "0x4 1x5"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "0x4 1x5"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1 1 0x8"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1 1 stale"}
      - {series: 'dutyd_validators{job="dutyd",instance="c",state="pending"}', values: "1 1 stale"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1 1 0x8"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1 1 stale"}
      - {series: 'dutyd_validators{job="dutyd",instance="d",state="pending"}', values: "1 1 stale"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 10m
        exp_samples:
          - {labels: 'dutyd:cluster:margin{cluster_id="x"}', value: -1}
  # The same, and c and d also serve cluster y. Only a and d of the operators of cluster z are scraped.
  - interval: 1m
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "0x4 1x5"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="z"}', values: "0x4 1x5"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "0x4 1x5"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1 1 0x8"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="y"}', values: "4 4 stale"}
      - {series: 'dutyd_validators{job="dutyd",instance="c",state="pending"}', values: "1 1 stale"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1 1 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "0 0 stale"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1 1 0x8"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="y"}', values: "4 4 stale"}
      - {series: 'dutyd_validators{job="dutyd",instance="d",state="pending"}', values: "1 1 stale"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1 1 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "0 0 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="z"}', values: "0 0 stale"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 10m
        exp_samples: [{labels: 'dutyd:cluster:margin{cluster_id="x"}', value: -1}]
  # Operators a, b and c upgrade from release 0.1.0, which has no series per cluster.
  - interval: 1m
    input_series:
      - {series: 'up{job="dutyd",instance="a"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x4"}
      - {series: 'dutyd_validators{job="dutyd",instance="a",state="active"}', values: "8x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "_ 8x3"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1x4"}
      - {series: 'dutyd_validators{job="dutyd",instance="b",state="active"}', values: "8x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "_ 8x3"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1x4"}
      - {series: 'dutyd_validators{job="dutyd",instance="c",state="active"}', values: "8x4"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "_ 8x3"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1x4"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1x4"}
      - {series: 'dutyd_validators{job="dutyd",instance="d",state="active"}', values: "8x4"}
    alert_rule_test:
      - {alertname: DutydQuorumLost, eval_time: 4m}
  # Three operators are down, and the fourth adds their cluster and looks it up.
  - interval: 1m
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="a"}', values: "1x10"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="a",cluster_id="x"}', values: "_x4 0 0 1x4"}
      - {series: 'up{job="dutyd",instance="b"}', values: "1 1 0x8"}
      - {series: 'dutyd_ready{job="dutyd",instance="b"}', values: "1 1 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="b",cluster_id="x"}', values: "1 1 stale"}
      - {series: 'up{job="dutyd",instance="c"}', values: "1 1 0x8"}
      - {series: 'dutyd_ready{job="dutyd",instance="c"}', values: "1 1 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="c",cluster_id="x"}', values: "1 1 stale"}
      - {series: 'up{job="dutyd",instance="d"}', values: "1 1 0x8"}
      - {series: 'dutyd_ready{job="dutyd",instance="d"}', values: "1 1 stale"}
      - {series: 'dutyd_cluster_active_validators{job="dutyd",instance="d",cluster_id="x"}', values: "1 1 stale"}
    promql_expr_test:
      - expr: dutyd:cluster:margin
        eval_time: 10m
        exp_samples:
          - {labels: 'dutyd:cluster:margin{cluster_id="x"}', value: -2}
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
