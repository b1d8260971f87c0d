description: In slot 981, both upstreams serve another chain for 469 ms, while one restarts. The plan is not shrunk.
seed: 9100330
first_slot: 51
slot_count: 1000
warmup: 1s
request_bound: 3s
chain: {slot_duration: 2s, slots_per_epoch: 16, lifecycles: {"0": {deposit_epoch: "0", activation_epoch: "0", exit_epoch: "12"}, "15": {deposit_epoch: "27", activation_epoch: "32", exit_epoch: "18446744073709551615"}}, altair_epoch: "0", fulu_epoch: "0", gloas_epoch: "0", epochs_per_sync_period: 4, sync_committee_size: 3, payload_committee_size: 1, empty_slot_probability: 0, late_block_probability: 0.05}
topology: {layout: shared, validator_count: 16, cluster_count: 2, operator_count: 4, membership_skew: 1, cluster_size_skew: 0.7, site_count: 1, machine_count: 1}
clocks: {max_error: 500ms, max_rate_ppm: 100, operator_errors: [-500ms, -500ms, 500ms, -420ms], early_wakeup: 2ms, early_wakeup_probability: 0.1}
daemon: {max_drift: 500ms, retention: 3m20s, knows_network: true, max_procs: 2}
upstreams: {count: 2, per_operator: 2, latency_p50: 150ms, latency_p99: 3s, capacity: 0, nodes: [{clock_offset: -500ms, max_latency: 3s}, {clock_offset: -500ms, max_latency: 3s, zero_sync_distance: true}]}
subscribers: {definitions: true, groups: [{behavior: reconnecting, count: 1, period: 668ms, delay: 3m56.524s}]}
queries: {rate: 8, key_skew: 1.1, cluster_fraction: 0.1}
faults:
    - {kind: upstream, slot: 0, targets: [0], mode: wrong_clock, step: 1.2s, backend: 2}
    - {kind: unjustified, slot: 50, offset: 499ms, duration: 1.727s}
    - {kind: unjustified, slot: 52, offset: 1.413s, duration: 1m21.656s}
    - {kind: upstream, slot: 54, offset: 1.522s, duration: 16.795s, targets: [0, 1], mode: minority_fork, depth: 33, probability: 0.3}
    - {kind: unjustified, slot: 61, offset: 1.969s, duration: 258ms}
    - {kind: unjustified, slot: 96, offset: 1.442s, duration: 13.231s}
    - {kind: upstream, slot: 98, offset: 464ms, duration: 9.197s, targets: [1], mode: frozen}
    - {kind: sparse_blocks, slot: 109, offset: 1.987s, duration: 1m18.761s}
    - {kind: reorg, slot: 110, offset: 317ms, depth: 2}
    - {kind: revert, slot: 110, offset: 384ms}
    - {kind: upstream, slot: 151, offset: 247ms, duration: 23.495s, targets: [1], mode: other_chain}
    - {kind: reorg, slot: 156, offset: 1.009s, depth: 3}
    - {kind: upstream, slot: 187, offset: 1.004s, duration: 18.983s, targets: [0], mode: lagging, delay: 4s}
    - {kind: failing_sync, slot: 187, offset: 1.79s, duration: 11.219s, targets: [1]}
    - {kind: kill, slot: 195, offset: 1.428007411s, duration: 21ms, targets: [3]}
    - {kind: kill, slot: 195, offset: 1.479734862s, duration: 21ms, targets: [1]}
    - {kind: unjustified, slot: 197, offset: 468ms, duration: 37.585s}
    - {kind: upstream, slot: 233, offset: 526ms, duration: 1m21.623s, targets: [0], mode: rate_limited, rate: 20}
    - {kind: upstream, slot: 239, offset: 1.089s, duration: 6.696s, targets: [1], mode: restarted, depth: 32, backend: 2}
    - {kind: wipe, slot: 299, offset: 1.273s, duration: 21.132s, targets: [2]}
    - {kind: wipe, slot: 299, offset: 1.273s, duration: 21.132s, targets: [3]}
    - {kind: upstream, slot: 303, offset: 1.041s, duration: 9.098s, targets: [1], mode: lagging, delay: 56s}
    - {kind: kill, slot: 303, offset: 1.643s, duration: 132ms, targets: [0]}
    - {kind: kill, slot: 303, offset: 1.643s, duration: 132ms, targets: [1]}
    - {kind: kill, slot: 303, offset: 1.643s, duration: 132ms, targets: [2]}
    - {kind: kill, slot: 303, offset: 1.643s, duration: 132ms, targets: [3]}
    - {kind: upstream, slot: 332, offset: 1.821s, duration: 151ms, targets: [1], mode: lagging, delay: 56s}
    - {kind: reorg, slot: 333, offset: 407ms, depth: 15}
    - {kind: revert, slot: 335, offset: 511ms}
    - {kind: corrupt, slot: 335, offset: 1.352s, duration: 2.236s, targets: [1]}
    - {kind: reboot, slot: 335, offset: 1.433446706s, duration: 13.092s, targets: [3]}
    - {kind: reboot, slot: 335, offset: 1.455763147s, duration: 13.092s, targets: [1]}
    - {kind: reboot, slot: 335, offset: 1.476855358s, duration: 13.092s, targets: [0]}
    - {kind: reboot, slot: 336, offset: 25.620176ms, duration: 13.092s, targets: [2]}
    - {kind: upstream, slot: 358, offset: 1.943s, duration: 18.007s, targets: [0, 1], mode: lagging, backend: 1, delay: 56s}
    - {kind: upstream, slot: 397, offset: 1.971s, duration: 5.88s, targets: [0, 1], mode: lagging, delay: 56s}
    - {kind: upstream, slot: 398, offset: 1.78s, duration: 1m19.97s, targets: [0], mode: error, endpoint: version, status_code: 503}
    - {kind: unjustified, slot: 399, offset: 1.302s, duration: 1.735s}
    - {kind: upstream, slot: 400, offset: 124ms, duration: 1.63s, targets: [0, 1], mode: other_chain}
    - {kind: reorg, slot: 400, offset: 969ms, depth: 2, lower_head: true}
    - {kind: failing_sync, slot: 411, offset: 1.199s, duration: 48.385s, targets: [3]}
    - {kind: reboot, slot: 445, offset: 1.354s, duration: 2.191s, targets: [0]}
    - {kind: upstream, slot: 446, offset: 1.183s, duration: 84ms, targets: [0], mode: error, status_code: 400}
    - {kind: upstream, slot: 455, offset: 1.278s, duration: 10.196s, targets: [1], mode: lagging, delay: 4s}
    - {kind: reboot, slot: 456, offset: 937.484456ms, duration: 101ms, targets: [1]}
    - {kind: reboot, slot: 456, offset: 965.120191ms, duration: 101ms, targets: [0]}
    - {kind: reorg, slot: 487, offset: 375ms, depth: 2}
    - {kind: reorg, slot: 487, offset: 816ms, depth: 1, lower_head: true}
    - {kind: upstream, slot: 488, offset: 1.231s, duration: 27.647s, targets: [0, 1], mode: error, status_code: 503}
    - {kind: upstream, slot: 488, offset: 1.647s, duration: 1.737s, targets: [1], mode: minority_fork, depth: 33, probability: 1}
    - {kind: reorg, slot: 488, offset: 1.75s, depth: 10, lower_head: true}
    - {kind: reorg, slot: 496, offset: 650ms, depth: 46}
    - {kind: upstream, slot: 568, offset: 1.422s, targets: [0], mode: minority_fork, depth: 33, probability: 0.3}
    - {kind: reorg, slot: 569, offset: 240ms, depth: 31, lower_head: true}
    - {kind: revert, slot: 569, offset: 454ms}
    - {kind: sparse_blocks, slot: 589, offset: 599ms, duration: 1m31.154s}
    - {kind: reorg, slot: 589, offset: 1.019s, depth: 15, lower_head: true}
    - {kind: corrupt, slot: 590, offset: 914.04086ms, duration: 47.746s, targets: [1]}
    - {kind: corrupt, slot: 590, offset: 953.395049ms, duration: 47.746s, targets: [0]}
    - {kind: upstream, slot: 590, offset: 1.351s, duration: 49.832s, targets: [0], mode: error, endpoint: genesis, status_code: 500}
    - {kind: failing_sync, slot: 591, offset: 940.133306ms, duration: 10.169s, targets: [3]}
    - {kind: upstream, slot: 643, offset: 786ms, duration: 1m16.664s, targets: [1], mode: restarted, depth: 32}
    - {kind: upstream, slot: 644, offset: 386ms, duration: 5.71s, targets: [0, 1], mode: error, endpoint: events, status_code: 400}
    - {kind: reorg, slot: 644, offset: 426ms, depth: 22, lower_head: true}
    - {kind: sparse_blocks, slot: 655, offset: 1.753s, duration: 29.958s}
    - {kind: upstream, slot: 656, offset: 155ms, duration: 93ms, targets: [0, 1], mode: frozen}
    - {kind: unjustified, slot: 711, offset: 1.059s, duration: 196ms}
    - {kind: lose_marker, slot: 717, offset: 893.086583ms, targets: [1]}
    - {kind: lose_marker, slot: 733, offset: 679ms, targets: [3]}
    - {kind: failing_sync, slot: 733, offset: 745ms, duration: 58.098s, targets: [0]}
    - {kind: failing_sync, slot: 733, offset: 745ms, duration: 58.098s, targets: [1]}
    - {kind: failing_sync, slot: 733, offset: 745ms, duration: 58.098s, targets: [2]}
    - {kind: failing_sync, slot: 733, offset: 745ms, duration: 58.098s, targets: [3]}
    - {kind: sparse_blocks, slot: 735, offset: 707ms, duration: 1.22s}
    - {kind: reorg, slot: 736, offset: 62ms, depth: 2, lower_head: true}
    - {kind: failing_sync, slot: 767, offset: 1.683s, duration: 10.356s, targets: [0]}
    - {kind: failing_sync, slot: 767, offset: 1.683s, duration: 10.356s, targets: [1]}
    - {kind: failing_sync, slot: 767, offset: 1.683s, duration: 10.356s, targets: [2]}
    - {kind: failing_sync, slot: 767, offset: 1.683s, duration: 10.356s, targets: [3]}
    - {kind: reorg, slot: 768, offset: 488ms, depth: 2, lower_head: true}
    - {kind: reorg, slot: 783, offset: 860ms, depth: 33, lower_head: true}
    - {kind: unjustified, slot: 785, offset: 271ms, duration: 8.921s}
    - {kind: upstream, slot: 811, offset: 1.833s, duration: 13.062s, targets: [0], mode: error, status_code: 500}
    - {kind: reorg, slot: 812, offset: 476ms, depth: 2, lower_head: true}
    - {kind: upstream, slot: 812, offset: 1.261s, duration: 186ms, targets: [0], mode: error, status_code: 500}
    - {kind: reorg, slot: 812, offset: 1.37s, depth: 14, lower_head: true}
    - {kind: lose_marker, slot: 812, offset: 1.893s, targets: [0]}
    - {kind: upstream, slot: 815, offset: 792ms, duration: 22.259s, targets: [0], mode: frozen}
    - {kind: upstream, slot: 815, offset: 1.539s, targets: [1], mode: lagging, delay: 1m36s}
    - {kind: reboot, slot: 816, offset: 933.696211ms, duration: 618ms, targets: [0]}
    - {kind: upstream, slot: 838, offset: 691ms, duration: 4.711s, targets: [0, 1], mode: frozen}
    - {kind: reorg, slot: 838, offset: 984ms, depth: 8, lower_head: true}
    - {kind: upstream, slot: 844, offset: 385ms, duration: 43.055s, targets: [0, 1], mode: error, status_code: 500}
    - {kind: sparse_blocks, slot: 844, offset: 1.023s, duration: 42.417s}
    - {kind: upstream, slot: 846, offset: 1.665s, duration: 49.726s, targets: [1], mode: restarted, depth: 5, backend: 1}
    - {kind: reorg, slot: 849, offset: 782ms, depth: 1, lower_head: true}
    - {kind: revert, slot: 849, offset: 874ms}
    - {kind: reorg, slot: 860, offset: 1.81s, depth: 42, lower_head: true}
    - {kind: revert, slot: 860, offset: 1.855s}
    - {kind: sparse_blocks, slot: 862, offset: 240ms, duration: 7.2s}
    - {kind: upstream, slot: 885, offset: 1.17s, duration: 5.247s, targets: [0], mode: lagging, delay: 4s}
    - {kind: reorg, slot: 886, offset: 53ms, depth: 32, lower_head: true}
    - {kind: revert, slot: 886, offset: 123ms}
    - {kind: upstream, slot: 886, offset: 432ms, duration: 4.263s, targets: [0, 1], mode: rate_limited, rate: 20}
    - {kind: upstream, slot: 887, offset: 1.261s, duration: 1.51s, targets: [1], mode: error, status_code: 400}
    - {kind: reorg, slot: 887, offset: 1.28s, depth: 9, lower_head: true}
    - {kind: wipe, slot: 887, offset: 1.938s, duration: 24.566s, targets: [0]}
    - {kind: reorg, slot: 888, offset: 156ms, depth: 2}
    - {kind: upstream, slot: 896, offset: 599ms, duration: 27.608s, targets: [1], mode: frozen}
    - {kind: upstream, slot: 916, offset: 384ms, duration: 1m19.583s, targets: [1], mode: lagging, delay: 4s}
    - {kind: wipe, slot: 928, offset: 1.18s, duration: 31.023s, targets: [2]}
    - {kind: upstream, slot: 929, offset: 386ms, duration: 5.45s, targets: [0, 1], mode: restarted, depth: 32, backend: 1}
    - {kind: upstream, slot: 981, offset: 1.175s, duration: 11.482s, targets: [0], mode: restarted, depth: 32}
    - {kind: upstream, slot: 981, offset: 1.352s, duration: 469ms, targets: [0, 1], mode: other_chain}
    - {kind: failing_sync, slot: 981, offset: 1.529s, duration: 19.405s, targets: [0]}
    - {kind: failing_sync, slot: 981, offset: 1.529s, duration: 19.405s, targets: [1]}
    - {kind: failing_sync, slot: 981, offset: 1.529s, duration: 19.405s, targets: [2]}
    - {kind: failing_sync, slot: 981, offset: 1.529s, duration: 19.405s, targets: [3]}
    - {kind: reorg, slot: 981, offset: 1.572s, depth: 23}
    - {kind: sparse_blocks, slot: 982, offset: 724ms, duration: 12.891s, block_interval: 5}
    - {kind: reorg, slot: 982, offset: 1.64s, depth: 8}
    - {kind: reorg, slot: 987, offset: 298ms, depth: 13}
    - {kind: revert, slot: 998, offset: 1.82s}
    - {kind: upstream, slot: 1011, offset: 1.503s, duration: 9.902s, targets: [1], mode: minority_fork, depth: 33, probability: 0.3}
    - {kind: upstream, slot: 1013, offset: 1.379s, duration: 1m24.502s, targets: [0, 1], mode: lagging, delay: 1m36s}
    - {kind: kill, slot: 1014, offset: 19ms, duration: 1.173s, targets: [1]}
