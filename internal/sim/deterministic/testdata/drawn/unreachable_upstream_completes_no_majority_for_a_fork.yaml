# Three of four upstreams follow a fork, and one of them goes down.
name: unreachable_upstream_completes_no_majority_for_a_fork
seed: 13151
first_slot: 4000456
slot_count: 16
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -500ms, -141ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 4000140, offset: 2.648s, targets: [1, 2, 3], mode: minority_fork, depth: 10, probability: 1}
    - {kind: upstream_down, slot: 4000468, offset: 9.963s, duration: 3m19.041s, targets: [1]}
    - {kind: upstream, slot: 4000468, offset: 11.155s, duration: 45.424s, targets: [0], mode: stream_buffered}
    - {kind: reorg, slot: 4000469, offset: 2.068s, depth: 15}
    - {kind: revert, slot: 4000469, offset: 2.589s}
