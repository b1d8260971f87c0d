name: wipe_and_kill_beside_frozen_longer_slots
description: A wiped store meets a frozen upstream that reports twice the slot duration, and restarts when that head is current.
seed: 63000097
first_slot: 31
slot_count: 660
warmup: 1s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-189ms, -500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 337, offset: 10.883s, targets: [0], mode: wrong_spec}
    - {kind: upstream, slot: 339, offset: 10.51s, targets: [0], mode: frozen}
    - {kind: wipe, slot: 580, offset: 4.001863157s, duration: 93ms, targets: [0]}
    - {kind: kill, slot: 683, offset: 69ms, duration: 19ms, targets: [0]}
