description: A slot leaves memory while a subscriber is inside it, and its rebuild has another order.
seed: 35
first_slot: 4000004
slot_count: 57
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "500003"}, "15": {deposit_epoch: "500003", activation_epoch: "500008", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "0", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [-71ms], subscribers: [{behavior: stalling, count: 1, period: 250ms, delay: 49.289s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {clock_offset: 500ms, import_delay: 2.393s, max_latency: 3s, sends_head_first: true}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: corrupt, slot: 4000036, offset: 11.186s, duration: 2m18.733s, targets: [1]}
    - {kind: reorg, slot: 4000052, offset: 3.303s, depth: 3}
    - {kind: revert, slot: 4000054, offset: 4.17s}
