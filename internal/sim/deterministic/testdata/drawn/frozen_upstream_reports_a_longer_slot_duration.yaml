name: frozen_upstream_reports_a_longer_slot_duration
seed: 9105065
first_slot: 230
slot_count: 365
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "22"}, "15": {deposit_epoch: "0", activation_epoch: "5", exit_epoch: "18446744073709551615"}}, altair_epoch: "19", fulu_epoch: "66", gloas_epoch: "66", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, 500ms, -357ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -376ms, import_delay: 138ms, max_latency: 3s, zero_sync_distance: true}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 110ms, delay: 1m42.992s}]}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 247, offset: 5.793s, targets: [0], mode: frozen}
    - {kind: upstream, slot: 574, offset: 6.211s, duration: 2m23.105s, targets: [0], mode: wrong_spec}
    - {kind: corrupt, slot: 576, offset: 234.925927ms, duration: 1m7.746s, targets: [0]}
    - {kind: corrupt, slot: 576, offset: 718.068455ms, duration: 1m7.746s, targets: [1]}
    - {kind: corrupt, slot: 576, offset: 814.108928ms, duration: 1m7.746s, targets: [3]}
    - {kind: corrupt, slot: 576, offset: 997.101808ms, duration: 1m7.746s, targets: [2]}
