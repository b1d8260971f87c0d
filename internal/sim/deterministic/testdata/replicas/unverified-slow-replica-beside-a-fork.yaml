description: A slow replica is unverified when its upcoming notice is due. With a forked one, it must not outvote the duty that the third has fired.
seed: 92100021
first_slot: 187
slot_count: 17
warmup: 24s
request_bound: 3s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [500ms], subscribers: [{behavior: stalling, count: 1, period: 194ms, delay: 34.12s}]}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [500ms, -500ms, -462ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, lists: [[0], [1], [2], [3], [3], [3]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 158, offset: 4.038s, duration: 11m13.486s, targets: [2], mode: minority_fork, depth: 40, probability: 1}
    - {kind: clock_step, slot: 193, offset: 11.773s, duration: 3m56.717s, targets: [0], step: -5s}
    - {kind: reboot, slot: 199, offset: 6.099s, duration: 4.169s, targets: [0]}
