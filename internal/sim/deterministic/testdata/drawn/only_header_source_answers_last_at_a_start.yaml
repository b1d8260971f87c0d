# All upstreams name each root an epoch early, and one of three serves headers by root.
name: only_header_source_answers_last_at_a_start
seed: 10244
first_slot: 773
slot_count: 39
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0.5}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-364ms, -500ms, 500ms, 394ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 54ms, max_latency: 3s, zero_sync_distance: true, v1_only: true, sends_head_first: true, missing_endpoints: [header_by_root]}, {clock_offset: 500ms, import_delay: 176ms, max_latency: 3s, v1_only: true}, {clock_offset: 500ms, import_delay: 123ms, max_latency: 3s, v1_only: true, sends_head_first: true, missing_endpoints: [finality, header_by_root]}]}
time_servers:
    - {error: 0s, request_delay: 5ms, response_delay: 15ms, loss_probability: 0}
    - {error: 0s, request_delay: 6ms, response_delay: 8ms, loss_probability: 0}
    - {error: 0s, request_delay: 5ms, response_delay: 2ms, loss_probability: 0.1}
subscribers: {definitions: true, groups: [{behavior: stalling, count: 1, period: 4.829s, delay: 20.799s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: time_server_error, slot: 255, offset: 315ms, targets: [1], step: -400ms}
    - {kind: reorg, slot: 420, offset: 1.516s, depth: 38}
    - {kind: reorg, slot: 444, offset: 68ms, depth: 30, lower_head: true}
    - {kind: revert, slot: 494, offset: 1.3s}
    - {kind: reorg, slot: 643, offset: 638ms, depth: 37}
    - {kind: upstream, slot: 659, offset: 1.056s, targets: [0, 1, 2], mode: wrong_dependent_root}
    - {kind: revert, slot: 676, offset: 1.211s}
    - {kind: reorg, slot: 680, offset: 413ms, depth: 3}
    - {kind: sparse_blocks, slot: 794, offset: 1.2s, duration: 52.884s, block_interval: 12}
    - {kind: remove_validators, slot: 794, offset: 1.971s, duration: 29.99s, targets: [2], validators: ["15", "5", "8", "9"]}
    - {kind: kill, slot: 809, offset: 1.734s, duration: 846ms, targets: [2]}
