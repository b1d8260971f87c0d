name: sole_upstream_switches_to_another_chain_twice
seed: 7500016
first_slot: 4
slot_count: 100
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-500ms, -342ms, -500ms, 42ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 1, per_operator: 1, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: 500ms, max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 96, offset: 1.83s, duration: 7.499s, targets: [0], mode: truncated_body}
    - {kind: upstream, slot: 97, offset: 274ms, duration: 1.447s, targets: [0], mode: other_chain}
    - {kind: upstream, slot: 103, offset: 728ms, duration: 6.8s, targets: [0], mode: other_chain}
