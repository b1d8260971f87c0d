# All upstreams restart behind, and replay the canonical branch. Their events wait for the proof of the chain.
name: buffered_event_of_a_restarted_upstream_opposes_a_fork
seed: 15005
first_slot: 542
slot_count: 17
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "18"}, "15": {deposit_epoch: "33", activation_epoch: "38", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, 500ms, -197ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 2.473s, max_latency: 3s}, {clock_offset: -500ms, import_delay: 2.612s, max_latency: 3s, missing_endpoints: [header_by_root]}, {max_latency: 3s}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 1m25.721s, delay: 5m40.076s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 557, offset: 11.459s, duration: 6m35.962s, targets: [0, 1], mode: minority_fork, depth: 33, probability: 0.3}
    - {kind: upstream, slot: 558, offset: 6.082s, duration: 261ms, targets: [0, 1, 2], mode: restarted, depth: 32}
