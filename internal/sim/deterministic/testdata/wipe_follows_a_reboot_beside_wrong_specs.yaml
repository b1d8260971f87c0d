# The rebooted process has no confirmed clock. After the wipe, two frozen heads fit slots of twice the length.
name: wipe_follows_a_reboot_beside_wrong_specs
seed: 140000299
first_slot: 32
slot_count: 68
warmup: 10s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 256, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, early_wakeup: 0s, early_wakeup_probability: 0}
daemon: {max_drift: 500ms, retention: 38m24s, max_procs: 2}
upstreams: {count: 3, per_operator: 3, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 3s, upgrade_time: 31m36.794s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 0.1, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 38, duration: 19m12s, targets: [1, 2], mode: frozen}
    - {kind: upstream, slot: 38, duration: 19m12s, targets: [0, 1, 2], mode: wrong_spec}
    - {kind: reboot, slot: 77, offset: 2.61s, duration: 3m9.317s, targets: [3]}
    - {kind: wipe, slot: 94, offset: 4.72s, duration: 13.115s, targets: [3]}
