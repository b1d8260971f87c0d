# An epoch begins in a downtime. A later restart inside a slot recovers that slot's attestation, and no upstream confirms
# its root before the deadline. The slot's later duties must not wait behind it.
name: recovered_attestation_awaits_no_confirmation
seed: 1371
first_slot: 29
slot_count: 17
warmup: 10s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 256, sync_committee_size: 1, payload_committee_size: 512, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, early_wakeup: 0s, early_wakeup_probability: 0}
daemon: {max_drift: 500ms, retention: 168h0m0s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0}
subscribers: {definitions: true}
queries: {rate: 0.1, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: terminate, slot: 39, offset: 1.685s, duration: 2.388s, targets: [3]}
    - {kind: terminate, slot: 45, offset: 1.26s, duration: 311ms, targets: [3]}
