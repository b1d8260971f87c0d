# The stored spec is lost, and the only upstream that answers has a wrong one. Slot events once repeated.
name: corrupt_store_meets_a_sole_wrong_spec
seed: 2000579
first_slot: 9
slot_count: 54
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: corrupt, slot: 25, offset: 4.000365645s, duration: 37.138s, targets: [0]}
    - {kind: upstream, slot: 25, offset: 8.202s, duration: 50.135s, targets: [0], mode: wrong_spec}
    - {kind: upstream_down, slot: 26, offset: 8.595s, duration: 6m59.856s, targets: [1]}
