# All upstreams restart before the boundary, and catch up slowly on the same branch.
name: upstreams_that_restart_behind_return_to_their_root
seed: 50010231
first_slot: 151
slot_count: 17
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "49", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-372ms, -500ms, 233ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 132, offset: 4.386s, depth: 1}
    - {kind: revert, slot: 132, offset: 5.55s}
    - {kind: upstream, slot: 162, offset: 11.328s, targets: [0, 1, 2, 3], mode: restarted, depth: 5}
