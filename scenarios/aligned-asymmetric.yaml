base: aligned
description: Time sources behind a 40 ms round trip that is spent entirely in one direction.
time_servers:
  - {request_delay: 40ms}
  - {request_delay: 40ms}
  - {request_delay: 40ms}
  - {request_delay: 40ms, error: 400ms}
