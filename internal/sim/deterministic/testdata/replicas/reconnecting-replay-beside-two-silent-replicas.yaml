description: One replica is suspended and another sends no slots. A subscriber whose connections last 567 ms must catch up, although each replayed slot has a timeout of 500 ms.
seed: 75001332
first_slot: 16000208
slot_count: 19
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [-146ms], subscribers: [{behavior: reconnecting, count: 1, period: 567ms, delay: 17.416s}]}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, 286ms, 264ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream_down, slot: 16000223, offset: 1ms, duration: 2m4.019s, targets: [0]}
    - {kind: corrupt, slot: 16000223, offset: 667.976808ms, duration: 58ms, targets: [0]}
    - {kind: suspend, slot: 16000223, offset: 965ms, duration: 2m2.335s, targets: [2]}
