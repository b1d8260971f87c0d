# The only upstream returns from an outage, and names each root an epoch early. If the checks of its claims pile up, this run does not end.
name: claim_checks_do_not_wait_for_the_probe_budget
seed: 50004321
first_slot: 27
slot_count: 66
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "7"}, "15": {deposit_epoch: "4", activation_epoch: "9", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, -500ms, -103ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, commit_lead: 10ms, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 418ms, max_latency: 1s}]}
time_servers:
    - {error: 0s, request_delay: 10ms, response_delay: 19ms, loss_probability: 0}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 17.278s, delay: 4m4.048s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 69, offset: 796ms, duration: 58.036s, targets: [0], mode: stalled_body}
    - {kind: upstream, slot: 73, offset: 9.133s, duration: 3m28.231s, targets: [0], mode: wrong_dependent_root}
