description: A gateway starts beside a stalled link, and a replica has missed duties of an old slot. The live duties must not wait for the timeout of that slot.
seed: 75000137
first_slot: 148
slot_count: 17
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: reconnecting, count: 1, period: 1m8.489s, delay: 1m15.771s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-227ms, 500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: link_stalled, slot: 159, offset: 8.229551977s, duration: 7m32.833s, targets: [0]}
    - {kind: reboot, slot: 159, offset: 11.787s, duration: 918ms, targets: [2]}
    - {kind: gateway_kill, slot: 160, offset: 3.501996455s, duration: 53.785s, targets: [0]}
