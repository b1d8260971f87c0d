# Streams that stall after a full receive buffer

## Problem

In a run with real faults, one slow subscriber got neither data nor a reset in the 3 s that it had to catch up. Its daemon had just been
restarted, so the guesses were a zero window and an orphaned socket. Both were wrong.

`bifrost` with 120 slow subscribers on other machines reproduced it: 6 never reached the last slot. `ss` showed the same state on closed
and on established sockets: one lost segment, `timer:(on)`, a retransmission timeout of 7 s, and an open window. The subscribers' kernel
(Linux 7.3) had advertised more than its fixed buffer could hold and dropped the segment (`TcpExtTCPRcvQDrop`). Every retransmission
was dropped too, so the timeout doubled. When the subscriber emptied its buffer, the window update did not trigger a retransmission.
Keep-alive does not help, because both ends are alive.

## Options

A loopback test has 50 connections per variant, whose readers are slow or stall for 8 to 16 s. The figure is the longest wait for data
that the server had already written.

| Receive buffer | Default timeout limit | `TCP_RTO_MAX_MS` of 1 s |
|-|-|-|
| 128 KiB, set after connecting, as in the simulator | 11.2 s | 1.0 s |
| 128 KiB, set before connecting | 0.3 s | 0.2 s |
| Sized by the kernel | 0.3 s | 0.3 s |

| Option | Result | Decision |
|-|-|-|
| Reset the connection at shutdown | Established sockets stall too | Rejected |
| Set the buffer before connecting | Clean on loopback, but 2 of 120 subscribers still stalled between machines | Rejected: it also changes only the test |
| Clients reconnect after 1 s of silence while they are behind | Written for `client` and the simulator, not measured | Rejected: every client would need it, and in the simulator it would hide a daemon that stalls a replay |
| The daemon limits the timeout to 1 s | None of the 120 slow subscribers stalled. On loopback, with stalls of 30 to 36 s, none of 120 connections was aborted. | **Kept** |

## Cost

Linux gives up after 15 retransmissions, so an unreachable subscriber is now dropped after about 15 s instead of 15 minutes. It resumes by
cursor. `TCP_USER_TIMEOUT` could restore the 15 minutes, but would also evict a live subscriber that does not read. Kernels before 6.15
lack the option; there the client's 10 s idle timeout is the bound.

The limit also caused a defect. After `: end` the server closed its socket, and Linux aborts a closed socket with a zero window once the
timeout has reached its limit. A subscriber with `to_slot` that stopped reading for 3 s lost the rest: 20 of 24 connections in an audit.
The server now closes only its sending side, and keeps the socket until the subscriber closes it.
