# Before Fulu, the head of that reorg is the root of the next proposers. Its upstream is not catching up.
name: head_event_of_an_old_slot_precedes_its_reorg_event
seed: 1249
first_slot: 16000080
slot_count: 17
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "500000", fulu_epoch: "500005", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: stalling, count: 1, period: 7.228s, delay: 6m54.622s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, -500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {clock_offset: 117ms, max_latency: 1s, v1_only: true, sends_head_first: true}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 16000049, offset: 8.602s, depth: 51}
    - {kind: reorg, slot: 16000095, offset: 11.423s, depth: 3}
