# The power fails during the slow sync of an assignment.
name: power_loss_tears_an_assignment
seed: 80000030
first_slot: 24
slot_count: 16
warmup: 10s
request_bound: 3s
chain: {slot_duration: 6s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 256, sync_committee_size: 1, payload_committee_size: 512, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, early_wakeup: 0s, early_wakeup_probability: 0}
daemon: {max_drift: 500ms, retention: 168h0m0s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0}
subscribers: {definitions: true}
queries: {rate: 0.1, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: kill, slot: 32, offset: 5.929s, duration: 1.845s, targets: [0]}
    - {kind: kill, slot: 33, offset: 3.55s, duration: 172ms, targets: [0]}
    - {kind: standby, slot: 34, offset: 1.543s, duration: 2.882s, targets: [2]}
    - {kind: kill, slot: 35, offset: 1.901s, duration: 193ms, targets: [1]}
    - {kind: kill, slot: 36, offset: 2.714s, duration: 4.425s, targets: [0]}
    - {kind: slow_disk, slot: 37, offset: 398ms, duration: 13.775s, targets: [0], latency: 400ms}
    - {kind: reboot, slot: 37, offset: 1.755s, duration: 344ms, targets: [0]}
