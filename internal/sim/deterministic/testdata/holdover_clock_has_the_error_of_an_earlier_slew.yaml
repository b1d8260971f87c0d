name: holdover_clock_has_the_error_of_an_earlier_slew
seed: 1007620
first_slot: 7
slot_count: 413
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-394ms, 464ms, -500ms, -63ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: clock_step, slot: 5, offset: 1.397074343s, duration: 6.082s, targets: [3], step: -5s}
    - {kind: clock_step, slot: 8, offset: 1.479074343s, targets: [3], step: -5s}
    - {kind: clock_slew, slot: 8, offset: 1.479074343s, duration: 1m0s, targets: [3], step: 5s}
    - {kind: clock_step, slot: 379, offset: 1.624s, targets: [3], step: 5s}
    - {kind: clock_slew, slot: 379, offset: 1.624s, duration: 1m0s, targets: [3], step: -5s}
