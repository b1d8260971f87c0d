description: A fork has a block in each of 22 empty slots, and the others reorg while two of them are inconsistent.
seed: 3
first_slot: 701
slot_count: 16
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, 93ms, -500ms, 66ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {clock_offset: -282ms, import_delay: 717ms, max_latency: 1s, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 639, offset: 9.213s, targets: [1, 3], mode: restarted, depth: 5, backend: 2}
    - {kind: sparse_blocks, slot: 696, offset: 8.313s, duration: 9m12.141s}
    - {kind: upstream, slot: 703, offset: 11.342s, duration: 7m2.142s, targets: [2], mode: minority_fork, depth: 65, probability: 1}
    - {kind: reorg, slot: 710, offset: 9.838s, depth: 46, lower_head: true}
