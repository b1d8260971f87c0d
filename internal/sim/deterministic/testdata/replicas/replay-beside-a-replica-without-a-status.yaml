description: A gateway starts beside a stalled link, and replays seven slots that only one other replica has. Their waits must not add up to the window of a live duty.
seed: 75000744
first_slot: 113
slot_count: 17
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: reconnecting, count: 1, period: 168ms, delay: 1m40.73s}]}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -223ms, 407ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reboot, slot: 114, offset: 468ms, duration: 27.315s, targets: [2]}
    - {kind: link_stalled, slot: 120, offset: 1.831184424s, duration: 20.6s, targets: [0]}
    - {kind: gateway_kill, slot: 121, offset: 720.941398ms, duration: 13ms, targets: [0]}
    - {kind: gateway_kill, slot: 128, offset: 719.25566ms, duration: 42ms, targets: [0]}
