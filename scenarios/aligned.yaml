base: demo
description: The demo with time sources, three of them correct and one 400 ms wrong.
time_servers: [{}, {}, {}, {error: 400ms}]
faults:
  - {kind: kill, targets: [2], slot: 125, trigger: firing, duration: 300ms}
  # This reorg changes the next epoch's duties. The demo's changes a proposal that is due 100 ms later, whose lag is
  # then an upstream's latency and says nothing about the clocks.
  - {kind: reorg, slot: 131, offset: 1900ms, depth: 6}
