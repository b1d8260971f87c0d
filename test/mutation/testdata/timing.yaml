description: Early wake-ups, a subscriber that falls behind, and pauses that end inside and after a window.
first_slot: 130
slot_count: 6
warmup: 4s
topology: {validator_count: 1000, cluster_count: 100, operator_count: 4}
clocks: {operator_errors: [-500ms, 500ms, 0s, 500ms], early_wakeup: 2ms, early_wakeup_probability: 1}
subscribers:
  groups:
    - {behavior: reconnecting, count: 1, period: 1s, delay: 9s}
faults:
  - {kind: pause, targets: [0], slot: 131, offset: 1500ms, duration: 700ms}
  - {kind: pause, targets: [2], slot: 133, offset: 300ms, duration: 700ms}
