name: announced-duty-among-moved-attestations
description: One replica is cut off, and one on an orphaned branch. The third reports a duty of the last slot among the moved attestations.
seed: 130000054
first_slot: 5
slot_count: 159
warmup: 4s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 8, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "18446744073709551615", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0.03, late_block_probability: 0}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
replicas: {enabled: true, gateway_errors: [-500ms], subscribers: [{behavior: stalling, count: 1, period: 429ms, delay: 9.164s}]}
clocks: {max_error: 500ms, max_rate_ppm: 0, operator_errors: [-59ms, -500ms, 201ms, 500ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, commit_lead: 100ms, max_procs: 2}
upstreams: {count: 7, per_operator: 7, lists: [[0, 1], [2, 3], [4, 5], [6], [6], [6]], latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}, {max_latency: 3s}]}
subscribers: {definitions: true}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: reorg, slot: 140, offset: 1.056s, depth: 14}
    - {kind: upstream, slot: 153, offset: 99ms, duration: 30.1s, targets: [2, 3], mode: wrong_spec}
    - {kind: reorg, slot: 154, offset: 392ms, depth: 12}
    - {kind: link_stalled, slot: 155, offset: 669.0021ms, duration: 14.858s, targets: [0]}
