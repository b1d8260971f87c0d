description: The first upstream lags on an orphan by over 8 slots, with a brief optimistic flag. Its old head is no dissent.
seed: 10
first_slot: 154
slot_count: 72
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [500ms, 195ms, -181ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {clock_offset: 500ms, import_delay: 3ms, max_latency: 3s, v1_only: true, omits_date: true, sends_head_first: true, missing_endpoints: [header]}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [1], mode: brief_optimistic, backend: 1, delay: 400ms}
    - {kind: reorg, slot: 108, offset: 6.864s, depth: 20}
    - {kind: upstream, slot: 194, offset: 8.39s, targets: [1], mode: lagging, delay: 5m36s}
    - {kind: upstream, slot: 197, offset: 3.69s, duration: 2m4.126s, targets: [0], mode: stream_dropped, backend: 1}
    - {kind: revert, slot: 197, offset: 7.215s}
