# The first upstream has neither events nor headers by root, and a reorg takes it to an ancestor.
name: first_without_headers_returns_to_an_older_head
seed: 2874
first_slot: 43
slot_count: 17
warmup: 4s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, 460ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {clock_offset: -124ms, import_delay: 50ms, max_latency: 1s, v1_only: true, sends_head_first: true, missing_endpoints: [header_by_root]}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: sparse_blocks, slot: 32, offset: 718ms, duration: 56.648s, block_interval: 5}
    - {kind: upstream, slot: 33, offset: 1.937s, duration: 1m49.614s, targets: [1], mode: stream_stalled}
    - {kind: reorg, slot: 51, offset: 92ms, depth: 5, lower_head: true}
