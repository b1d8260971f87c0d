# A restart inside a slot recovers a record whose root the upstream then contradicts. The slot's sync contribution does
# not depend on that root, and must not wait behind the record.
name: recovered_record_delays_no_sync_duty
seed: 713
first_slot: 24
slot_count: 5
warmup: 10s
request_bound: 3s
chain: {slot_duration: 6s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 256, sync_committee_size: 1, payload_committee_size: 512, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, early_wakeup: 0s, early_wakeup_probability: 0}
daemon: {max_drift: 500ms, retention: 168h0m0s, knows_network: true, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0}
subscribers: {definitions: true}
queries: {rate: 0.1, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: pause, slot: 25, offset: 4.947s, duration: 12.809s, targets: [2]}
    - {kind: upstream, slot: 27, offset: 4.567s, duration: 35.664s, targets: [0], mode: wrong_dependent_root}
    - {kind: kill, slot: 28, offset: 2.209s, duration: 479ms, targets: [0]}
    - {kind: kill, slot: 28, offset: 3.354s, duration: 267ms, targets: [0]}
