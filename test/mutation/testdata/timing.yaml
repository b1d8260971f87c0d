description: Early wake-ups, a subscriber that falls behind, and pauses that end inside and after a window.
first_slot: 130
slot_count: 5
warmup: 6s
chain: {slot_duration: 4s}
topology: {validator_count: 1000, cluster_count: 100, operator_count: 4}
clocks: {operator_errors: [-500ms, 500ms, 0s, 500ms], early_wakeup: 2ms, early_wakeup_probability: 1}
subscribers:
  groups:
    # Several subscribers, so that some use an operator that is not paused when they reconnect.
    - {behavior: reconnecting, count: 8, period: 1s, delay: 20s}
faults:
  # Operator 0 resumes after the true end of the slot, and 400 ms before the end on its own clock.
  # max_drift bounds that margin, so the pause occurs twice.
  - {kind: pause, targets: [0], slot: 131, offset: 100ms, duration: 4s}
  - {kind: pause, targets: [0], slot: 133, offset: 100ms, duration: 4s}
  # Operator 2 resumes 1 s after the event of slot 133 is due, and 2 s before its deadline.
  - {kind: pause, targets: [2], slot: 132, offset: 3500ms, duration: 2s}
