base: aligned
description: Time sources with one operator of every cluster dead, so each quorum waits for the slowest of the other three.
topology: {site_count: 4, machine_count: 4}
faults:
  - {kind: kill, sites: [3], slot: 122}
