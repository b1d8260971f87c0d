description: A rebuild waits for a stalled link, while a restored replica returns.
seed: 1640
first_slot: 4000030
slot_count: 25
warmup: 1s
request_bound: 1s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 1, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: reconnecting, count: 1, period: 582ms, delay: 9.258s}]}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 170ms, -500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
time_servers:
    - {error: 0s, request_delay: 10ms, response_delay: 4ms, loss_probability: 0.1}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: restore, slot: 4000047, offset: 204ms, duration: 11.19s, targets: [2], backup_age: 19.023775717s}
    - {kind: restore, slot: 4000047, offset: 236ms, duration: 11.943s, targets: [0], backup_age: 26.404487212s}
    - {kind: gateway_kill, slot: 4000050, offset: 1.148459ms, duration: 3.212s, targets: [0]}
    - {kind: link_stalled, slot: 4000052, offset: 669.779983ms, duration: 5.593s, targets: [1]}
