# The upstreams freeze and then report twice the slot duration. After its stored spec is lost, the node reaches their
# last slots again on the longer slots, and fires them a second time.
name: lost_spec_beside_frozen_upstreams_with_longer_slots
seed: 50001491
first_slot: 32
slot_count: 70
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "0", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -500ms, -500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{clock_offset: 500ms, import_delay: 654ms, max_latency: 1s, zero_sync_distance: true}, {clock_offset: -500ms, import_delay: 678ms, max_latency: 1s, zero_sync_distance: true, sends_head_first: true}]}
subscribers: {definitions: true}
faults:
    - {kind: upstream, slot: 40, offset: 4s, targets: [0, 1], mode: frozen}
    - {kind: upstream, slot: 50, offset: 4s, targets: [0, 1], mode: wrong_spec}
    - {kind: corrupt, slot: 70, offset: 1s, duration: 25s, targets: [1]}
    - {kind: kill, slot: 85, offset: 11s, duration: 2s, targets: [1]}
