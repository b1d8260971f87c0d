# The lease of an unreachable upstream must not fire its fork after the other has announced a reorg.
name: forked_first_fails_while_its_lease_lasts
seed: 10186
first_slot: 81
slot_count: 16
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 16, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [173ms, 500ms, 500ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 92, offset: 1.024s, duration: 51.434s, targets: [0], mode: minority_fork, depth: 2, probability: 1}
    - {kind: reorg, slot: 94, offset: 1.384s, depth: 32}
    - {kind: upstream_down, slot: 95, offset: 466ms, duration: 36.097s, targets: [0]}
    - {kind: reorg, slot: 95, offset: 956ms, depth: 17}
