base: aligned
description: Time sources fail, become wrong and recover at random, while restarts make operators poll them.
faults: []
random_faults:
  - {kinds: [time_server_down], mean_interval: 500ms, min_duration: 1s, max_duration: 4s}
  - {kinds: [time_server_down, time_server_error], mean_interval: 500ms, min_duration: 1s, max_duration: 4s}
  - {kinds: [kill], mean_interval: 2s, min_duration: 10ms, max_duration: 500ms}
