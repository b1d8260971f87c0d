name: wipe_and_step_beside_frozen_longer_slots
description: A wiped store meets a frozen upstream that reports twice the slot duration. Then the clock steps back by 4 h for 6 s.
seed: 61000044
first_slot: 320
slot_count: 570
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, operator_errors: [-500ms, -500ms, -500ms, 498ms]}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1}
faults:
    - {kind: upstream, slot: 328, targets: [0], mode: frozen}
    - {kind: upstream, slot: 475, offset: 692ms, targets: [0], mode: wrong_spec}
    - {kind: wipe, slot: 800, duration: 1s, targets: [3]}
    - {kind: clock_step, slot: 875, offset: 1.774s, duration: 6.085s, targets: [3], step: -4h0m0s}
