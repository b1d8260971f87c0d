# A clock steps back by 5 s and is slewed forward. A deep reorg falls into the slew.
name: reorg_falls_into_the_slew_of_a_slow_clock
seed: 50051032
first_slot: 16000021
slot_count: 36
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 32, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "500030"}, "15": {deposit_epoch: "500010", activation_epoch: "500015", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -98ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: clock_step, slot: 16000032, offset: 1.798s, targets: [0], step: -5s}
    - {kind: clock_slew, slot: 16000032, offset: 1.798s, duration: 1m0s, targets: [0], step: 5s}
    - {kind: reorg, slot: 16000051, offset: 1.122s, depth: 53}
