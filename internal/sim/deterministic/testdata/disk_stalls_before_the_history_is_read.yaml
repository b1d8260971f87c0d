name: disk_stalls_before_the_history_is_read
seed: 1
first_slot: 64
slot_count: 40
chain: {slot_duration: 2s, slots_per_epoch: 32}
topology: {validator_count: 16, cluster_count: 1}
upstreams: {count: 1, per_operator: 1}
queries: {rate: 0}
faults:
    - {kind: upstream_down, slot: 69, duration: 8s, targets: [0]}
    - {kind: wipe, slot: 70, duration: 1s, targets: [3]}
    - {kind: stalled_disk, slot: 72, duration: 2m, targets: [3]}
