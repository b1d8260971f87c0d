# docs/operations.md says what to do about each alert. The durations assume 12 s slots and 32 slots per epoch.
groups:
  - name: dutyd
    rules:
      - alert: DutydDown
        expr: up{job="dutyd"} == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Prometheus cannot scrape dutyd."}
      - alert: DutydNotReady
        expr: dutyd_ready == 0
        for: 8m
        labels: {severity: critical}
        annotations: {summary: "dutyd has not been ready for longer than a fence lasts."}
      - alert: DutydMissedProposal
        expr: increase(dutyd_duties_missed_total{type="proposer",reason!="unresolved"}[10m]) > 0
        labels: {severity: critical}
        annotations: {summary: "A proposal did not fire."}
      - alert: DutydMissedDuty
        expr: sum without (type) (increase(dutyd_duties_missed_total{reason!~"history_unknown|already_fired"}[10m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Duties did not fire."}
      - alert: DutydLateProposal
        expr: increase(dutyd_duties_late_total{type="proposer"}[10m]) > 0
        labels: {severity: warning}
        annotations: {summary: "A proposal fired late."}
      - alert: DutydNextEpochUnresolved
        expr: min without (type, epoch) (dutyd_epoch_resolved{epoch="next"}) == 0 and dutyd_epoch_progress_ratio > 0.6
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The next epoch's duties are still unresolved."}
      - alert: DutydClock
        expr: dutyd_clock_problem == 1
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "The wall clock or the time sources have a fault."}
      - alert: DutydStoreFailing
        expr: dutyd_store_failing == 1
        labels: {severity: critical}
        annotations: {summary: "Writes fail or stall, so no duty fires."}
      - alert: DutydNoVotingUpstream
        expr: sum without (upstream, state) (dutyd_upstream_state{state="voting"}) == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No upstream confirms the chain."}
      - alert: DutydUpstreamNotVoting
        expr: sum without (state) (dutyd_upstream_state{state="voting"}) == 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "An upstream has no vote."}
      - alert: DutydSubscriberLagging
        expr: dutyd_subscriber_max_lag_slots > 1
        for: 1m
        labels: {severity: warning}
        annotations: {summary: "A subscriber receives its duties after their deadline."}
      - alert: DutydNoSubscriber
        expr: dutyd_subscribers == 0
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "No subscriber receives the fired duties."}
      - alert: DutydFaultInjection
        expr: dutyd_fault_injection == 1
        labels: {severity: warning}
        annotations: {summary: "dutyd runs with a fault file."}
