# Run with: promtool test rules alerts_test.yaml
# Samples are one minute apart. In each test, only the instance "bad" must alert.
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
            exp_annotations: {summary: "Prometheus cannot scrape dutyd."}
  - interval: 1m
    input_series:
      - {series: 'dutyd_ready{job="dutyd",instance="bad"}', values: "0x10"}
      - {series: 'dutyd_ready{job="dutyd",instance="fenced"}', values: "1x2 0x7"}
    alert_rule_test:
      - alertname: DutydNotReady
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: {summary: "dutyd has not been ready for longer than a fence lasts."}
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
            exp_annotations: {summary: "A proposal did not fire."}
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
            exp_annotations: {summary: "Duties did not fire."}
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
            exp_annotations: {summary: "A proposal fired late."}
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
            exp_annotations: {summary: "The next epoch's duties are still unresolved."}
  - interval: 1m
    input_series:
      - {series: 'dutyd_clock_problem{job="dutyd",instance="bad"}', values: "1x10"}
      - {series: 'dutyd_clock_problem{job="dutyd",instance="recovered"}', values: "1x8 0 0"}
    alert_rule_test:
      - alertname: DutydClock
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: {summary: "The wall clock or the time sources have a fault."}
  - interval: 1m
    input_series:
      - {series: 'dutyd_store_failing{job="dutyd",instance="bad"}', values: "0x9 1"}
      - {series: 'dutyd_store_failing{job="dutyd",instance="recovered"}', values: "1x9 0"}
    alert_rule_test:
      - alertname: DutydStoreFailing
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: {summary: "Writes fail or stall, so no duty fires."}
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
            exp_annotations: {summary: "No upstream confirms the chain."}
  - interval: 1m
    input_series:
      - {series: 'dutyd_upstream_state{job="dutyd",instance="bad",upstream="a",state="voting"}', values: "0x10"}
      - {series: 'dutyd_upstream_state{job="dutyd",instance="bad",upstream="b",state="voting"}', values: "1x7 0x2"}
    alert_rule_test:
      - alertname: DutydUpstreamNotVoting
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning, upstream: a}
            exp_annotations: {summary: "An upstream has no vote."}
  - interval: 1m
    input_series:
      - {series: 'dutyd_subscriber_max_lag_slots{job="dutyd",instance="bad"}', values: "0+5x10"}
      - {series: 'dutyd_subscriber_max_lag_slots{job="dutyd",instance="replaying"}', values: "0x9 100"}
    alert_rule_test:
      - alertname: DutydSubscriberLagging
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: {summary: "A subscriber receives its duties after their deadline."}
  - interval: 1m
    input_series:
      - {series: 'dutyd_subscribers{job="dutyd",instance="bad"}', values: "0x10"}
      - {series: 'dutyd_subscribers{job="dutyd",instance="reconnecting"}', values: "1x9 0"}
    alert_rule_test:
      - alertname: DutydNoSubscriber
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: critical}
            exp_annotations: {summary: "No subscriber receives the fired duties."}
  - interval: 1m
    input_series:
      - {series: 'dutyd_fault_injection{job="dutyd",instance="bad"}', values: "1x10"}
      - {series: 'dutyd_fault_injection{job="dutyd",instance="production"}', values: "0x10"}
    alert_rule_test:
      - alertname: DutydFaultInjection
        eval_time: 10m
        exp_alerts:
          - exp_labels: {job: dutyd, instance: bad, severity: warning}
            exp_annotations: {summary: "dutyd runs with a fault file."}
