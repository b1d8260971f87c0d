# Two of four upstreams follow a fork. A third catches up on the canonical chain, and flags each block briefly.
name: flagged_upstream_completes_no_majority_for_a_root_it_lacks
seed: 50010430
first_slot: 533
slot_count: 41
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 32, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0}
topology: {validator_count: 16, cluster_count: 2}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-173ms, -500ms, -170ms, -500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, max_procs: 2}
upstreams: {count: 4, per_operator: 4, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [3], mode: brief_optimistic, delay: 400ms}
    - {kind: upstream, slot: 151, offset: 192ms, targets: [0, 2], mode: minority_fork, depth: 40, probability: 1}
    - {kind: upstream, slot: 479, offset: 876ms, targets: [3], mode: restarted, depth: 64}
