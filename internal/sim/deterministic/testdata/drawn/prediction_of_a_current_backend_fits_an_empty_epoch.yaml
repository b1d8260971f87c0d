# A lagging backend shows an empty epoch, and the other one predicts the proposers under the same root.
name: prediction_of_a_current_backend_fits_an_empty_epoch
seed: 1043
first_slot: 7
slot_count: 17
warmup: 24s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "3", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, 500ms, 500ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: sparse_blocks, slot: 16, offset: 8.768s, duration: 1m13.307s, block_interval: 5}
    - {kind: upstream, slot: 18, offset: 2.5s, duration: 4m50.898s, targets: [0], mode: lagging, backend: 1, delay: 24s}
    - {kind: upstream_down, slot: 19, offset: 3.154s, duration: 1m46.826s, targets: [1]}
    - {kind: sparse_blocks, slot: 19, offset: 5.728s, duration: 14.255s, block_interval: 12}
