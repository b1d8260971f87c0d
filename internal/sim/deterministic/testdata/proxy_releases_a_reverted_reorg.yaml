description: A proxy releases the events of a reorg that was reverted six slots earlier.
seed: 7300741
first_slot: 127
slot_count: 9
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.5, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, 33ms, 434ms, -477ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 80, offset: 1.241s, depth: 33, lower_head: true}
    - {kind: reorg, slot: 125, offset: 6.345s, depth: 3}
    - {kind: reorg, slot: 125, offset: 6.534s, depth: 36}
    - {kind: upstream, slot: 129, offset: 626ms, duration: 1m13.751s, targets: [0], mode: stream_buffered}
    - {kind: reorg, slot: 129, offset: 3.099s, depth: 3, lower_head: true}
    - {kind: revert, slot: 129, offset: 9.885s}
