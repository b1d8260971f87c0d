# Three of four upstreams restart behind, and catch up to the last block of the canonical chain.
name: majority_that_has_caught_up_in_empty_slots_outvotes_a_fork
seed: 50010319
first_slot: 868
slot_count: 16
warmup: 1s
request_bound: 1s
chain: {slot_duration: 12s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-375ms, 499ms, 500ms, 467ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 20m0s, knows_network: true, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 5ms, latency_p99: 30ms, capacity: 0, nodes: [{max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}, {max_latency: 1s}]}
subscribers: {definitions: true}
queries: {rate: 1.3333333333333333, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 315, offset: 10.537s, targets: [3], mode: minority_fork, depth: 65, probability: 0.3}
    - {kind: upstream, slot: 876, offset: 7.897s, duration: 9m16.903s, targets: [0, 1, 2], mode: restarted, depth: 5}
    - {kind: sparse_blocks, slot: 876, offset: 10.916s, duration: 9m13.884s}
