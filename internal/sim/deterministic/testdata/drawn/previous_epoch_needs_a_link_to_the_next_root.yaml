description: A balancer's lagging backend supplies the earlier root across a reorg, and its current backend the later one.
seed: 61000120
first_slot: 449
slot_count: 16
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, 500ms, 500ms, 280ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, import_delay: 406ms, max_latency: 3s, v1_only: true, sends_head_first: true, missing_endpoints: [finality, header_by_root]}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 450, offset: 384ms, duration: 28.135s, targets: [0], mode: lagging, backend: 1, delay: 56s}
    - {kind: reorg, slot: 456, offset: 1.514s, depth: 19}
