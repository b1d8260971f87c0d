# The first upstream moves to a lower head without an event or headers, and the second lags on the orphan.
name: unconfirmed_root_of_the_first_opposes_an_old_head
seed: 50010379
first_slot: 948
slot_count: 16
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.5}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, 500ms, -245ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 121ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true, missing_endpoints: [header]}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 184, offset: 9.743s, depth: 26, lower_head: true}
    - {kind: revert, slot: 184, offset: 11.277s}
    - {kind: reorg, slot: 191, offset: 3.326s, depth: 15}
    - {kind: reorg, slot: 193, offset: 4.365s, depth: 1, lower_head: true}
    - {kind: reorg, slot: 213, offset: 9.292s, depth: 71}
    - {kind: reorg, slot: 274, offset: 37ms, depth: 52}
    - {kind: reorg, slot: 275, offset: 1.707s, depth: 53}
    - {kind: reorg, slot: 417, offset: 6.495s, depth: 82}
    - {kind: reorg, slot: 418, offset: 4.174s, depth: 2, lower_head: true}
    - {kind: revert, slot: 419, offset: 1.924s}
    - {kind: reorg, slot: 566, offset: 10.468s, depth: 56, lower_head: true}
    - {kind: reorg, slot: 750, offset: 10.515s, depth: 16, lower_head: true}
    - {kind: reorg, slot: 804, offset: 1.587s, depth: 6, lower_head: true}
    - {kind: upstream, slot: 947, offset: 303ms, duration: 4m53.655s, targets: [1], mode: lagging, delay: 5m36s}
    - {kind: upstream, slot: 947, offset: 6.157s, duration: 4m44.765s, targets: [0], mode: stream_stalled}
    - {kind: sparse_blocks, slot: 947, offset: 11.701s, duration: 4m39.221s, block_interval: 12}
    - {kind: reorg, slot: 955, offset: 5.979s, depth: 3, lower_head: true}
