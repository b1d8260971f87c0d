description: One replica reports attestations that a reorg has moved to other slots.
seed: 16
first_slot: 16000039
slot_count: 25
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [-500ms], subscribers: [{behavior: reconnecting, count: 1, period: 3.292s, delay: 1m0.739s}]}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [128ms, 179ms, -500ms, -214ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 16000032, offset: 828ms, duration: 11.296s, targets: [1], mode: minority_fork, depth: 40, probability: 1}
    - {kind: kill, slot: 16000053, offset: 1.163335242s, duration: 27.135s, targets: [2]}
