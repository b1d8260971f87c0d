description: A replica with a fast clock is no second vote for an attestation. The gateway is killed before the third votes.
name: cursor-follows-a-withheld-attestation
seed: 143001480
first_slot: 157
slot_count: 17
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [314ms], subscribers: [{behavior: reconnecting, count: 1, period: 3.349s, delay: 1m10.865s}]}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 33ms, 44ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: clock_step, slot: 168, offset: 463ms, duration: 20.292s, targets: [2], step: 1.2s}
    - {kind: upstream_down, slot: 168, offset: 1.296s, duration: 18.115s, targets: [2]}
    - {kind: gateway_kill, slot: 170, offset: 1.075s, duration: 505ms, targets: [0]}
    - {kind: gateway_kill, slot: 173, offset: 945.91097ms, duration: 454ms, targets: [0]}
