# The only upstream starts to name each root an epoch early just after a start, while the header of a correct root is recent.
name: earlier_root_follows_a_tested_one_at_a_start
seed: 337
first_slot: 27
slot_count: 2
warmup: 10s
request_bound: 3s
chain: {slot_duration: 6s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 256, sync_committee_size: 1, payload_committee_size: 512, empty_slot_probability: 0.2, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, early_wakeup: 0s, early_wakeup_probability: 0}
daemon: {max_drift: 500ms, retention: 168h0m0s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0}
subscribers: {definitions: true}
queries: {rate: 0.1, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: kill, slot: 28, offset: 428ms, duration: 1.784s, targets: [1]}
    - {kind: reorg, slot: 28, offset: 2.195s, depth: 14}
    - {kind: upstream, slot: 28, offset: 3.296s, duration: 49.91s, targets: [0], mode: wrong_dependent_root}
