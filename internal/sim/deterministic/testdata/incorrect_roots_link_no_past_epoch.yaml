name: incorrect_roots_link_no_past_epoch
seed: 9800009
first_slot: 759
slot_count: 38
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -353ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 478, offset: 2.121s, targets: [0], mode: stream_dropped}
    - {kind: sparse_blocks, slot: 765, offset: 4.548s, duration: 8m46.325s}
    - {kind: upstream, slot: 765, offset: 9.448s, duration: 1m49.752s, targets: [0], mode: minority_fork, depth: 33, probability: 0.3}
    - {kind: upstream, slot: 768, offset: 1.673s, duration: 5m56.599s, targets: [0], mode: wrong_dependent_root}
