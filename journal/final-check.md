# The final check from outside

This is a model's check. It wrote none of dutyd and read none of its source. It listed the promises from the README and the
manual, extended [`test/history`](../test/history), and followed the manual as an operator.
[The earlier check](gateway-histories.md) describes the recorder.

## The promises

"New" marks what had no rule or scenario before this check.

| Promise | Page | Checked by |
|-|-|-|
| Every slot once and in order, also with a cursor; a late one says so | [P1](../docs/guarantees.md) | `P1/slot_order`, `duty_outside_slot`, `early_slot`, `late_without_flag` |
| No duty is dropped silently | P1 | `P1/unreported_duty` |
| No duty fires twice, late, or with a wrong definition | P2 | `P2/two_ids`, `repeat_in_connection`, `late`, `wrong_duty`, `fired_and_missed` |
| A record's ID and content never change | P2 | New: `P2/changed_record`, for `fired_at` |
| A query has one of three results in 50 ms, and no stale one | P3 | `P3/slow`, `no_result`, `wrong_answer` |
| The process exits within 100 ms | P4 | `P4/slow_exit` |
| An operator fires each duty inside its slot | P5 | `P5/lost`, `early` |
| A gateway needs two votes, and one faulty replica costs no duty | [Replicas](../docs/replicas.md) | `P2/under_two_votes`, `P5/lost` |
| A backup has every delivered firing | [Store](../docs/store.md) | New: `P2/not_in_backup` |
| A restore repeats nothing | [Restarts](../docs/restarts.md) | `restore`. New: `restore_in_slot`, `restore_after_reorg` |
| A handover repeats nothing, also after an interruption or a reorg | [Handover](../docs/handover.md) | New: `Handover/repeat`, `wrong_node` |
| It loses nothing, even after SIGINT or SIGTERM. After a kill, it loses only what it reports. | Handover | New: `Handover/lost` |
| A scoped token sees no other cluster | [Access](../docs/access.md) | New: `Access/leak`, `Access/status`. `API/filter` now covers misses. |
| A rotation over TLS costs no duty, and a revocation ends the streams | Access | New: `access/rotation`, with one replica down |
| The Beacon API gives one canonical branch's duties in 50 ms, and never returns to an orphaned one | [Beacon API](../docs/beacon-api.md) | New: `BeaconAPI/wrong_answer`, `failed`, `slow` |
| A stop costs at most the forecast | [Maintenance](../docs/maintenance.md) | By hand |
| `quorum`, `explain`, polled lists, the Beacon API's scopes, the Go gateway | Their pages | By hand |
| Three of four operators fire each duty | P5 | Only `dutysim run demo`. Each scenario here has one operator. |

The three tests `TestCheckerRejectsDoctored…` falsify a real record for each of the 28 rules, and each rule reports it. As a control
with real processes, the old node got its earlier list back after a handover: `Handover/repeat` reported 13,913 duties.

## Results

`make test-history` ran once on the Go code of `51044a74`, with 32 cores at a load average of about 18. **All 48 scenarios and the three tests
of the checker passed**, in 261 s. Each had 120,000 validators.

| Recorded | Result |
|-|-|
| 4,674,174 duties fired to the signers | No repeat, none wrong or late, and no loss beyond the manual's |
| 615,470 queries | No wrong answer. The slowest took 45.5 ms, in `two_down`, apart from those to a node that the test had paused. Control requests took up to 23 ms. |
| 18,179 answers of the Beacon API; 241 to a tenant | None stale; no leak |
| 60 exits | At most 46 ms |

dutyd was then installed from the linux-amd64 archive of `make dist`, and with `go install` from a `git clone file://`. From each,
`dutysim run demo` passed all five promises in 46 s, in a directory outside any checkout. Neither build's `dutyd version` printed a commit.
The host's Go settings have `-buildvcs=false`, and the archive was built in a linked worktree, so that output is unverified.

### Earlier runs

These had 12 of the 32 processors, at a load average of 75 to 100, so their times say little.

| Run | Validators | Result |
|-|-|-|
| The 14 first new scenarios, and the 8 of a plain node | 40,000 | One query of 50.3 ms, and the first mistake below |
| The 15 new scenarios | 120,000 | No violation |
| The 35 scenarios of nodes and replicas, at `5a28786d` | 40,000 | One query of 50.8 ms in `two_down`, and one exit of 109 ms |
| 27 uncommitted handovers: kills within 120 ms of the release, pauses, disk faults, reorgs, restores, and a second run in the next epoch | 40,000 | No repeat, and no loss beyond the manual's. Queries took up to 123 ms, and control requests 124 ms. |
| 20 uncommitted scenarios: one to three replicas killed, rebooted or wiped at once, most with a reorg; the Beacon API through two reorgs or a pause | 40,000 | No repeat and no wrong answer. Five did not report an orphaned branch's duties: see below. |

### By hand

This was done before the last commits. Four operators had 40,000 validators in 10,000 clusters, with TLS and tokens. One of them was three replicas and a gateway.

| Task | Result |
|-|-|
| `maintenance --wait`, a stop, and a start at the end of `--duration`: 13 stops of 1 to 50 s, of nodes and the gateway, one across an epoch's start | No loss above the forecast. Five lost exactly the forecast. |
| Two replicas' `maintenance --gateway --wait` at once | They took turns, 29 s apart. |
| `maintenance --gateway` beside a paused replica | It is `Safe` until the gateway notices the pause, which took up to 2.9 s. |
| `quorum`; with a paused operator | 0.8 s; 0.7 s, with `unknown` margins. With five URLs and 50 slots it took 1.4 s, which misses the target of 1 s. |
| `explain` of a whole slot at a node; at the gateway; with a paused replica | 0.15 s; 0.45 s; 0.55 s for one validator |
| `maintenance`, `status`, `reload`, `validators`, `duties`, and a refused `handover` | At most 0.64 s |
| `handover --list-timeout` of 20,000 validators between two polling nodes | Moved at the next slot, without a fence |
| A scoped token on each read route of a node and the gateway, on notices, and on 10 routes of the Beacon API | No leak. Another tenant's validator and an unknown one get the same answer. |
| A misspelled cluster in the access file | The log and `reload` name it. A misspelled key fails the reload. |
| A polled list that is missing, empty, invalid or slowly written | The previous list stays in use. |
| The Go gateway, from another module | Each duty once in three slots, with the same IDs in a replay. `Run` returned 2 ms after the cancellation. |

## Findings

None is a repeat, a wrong answer, a lost record or a leak.

| | Finding | State |
|-|-|-|
| 1 | After a correct handover between polling nodes, the old node logs the error `the list has changed between two reads`, and its next poll succeeds. A new node whose list is still empty logs a failed poll too. | Stays. By reading, a poll waits for the handover between its two reads, so both messages are true. The manual mentions them. |
| 2 | A gateway's `explain` repeats the prefix of an error: `HTTP 400: HTTP 400: request rejected`. | Fixed, with a test. The tester has not tried it again. |
| 3 | For a misspelled `--cluster`, `handover` advises adding it to the new node's list, and does not suggest a misspelling. | Fixed. The tester has not tried it again. |
| 4 | The manual said that a restart of under 2 s costs nothing, but the forecast counts the next slot's proposal. | The manual is corrected. |

## Mistakes of the test

- `restore_after_reorg` first failed `P1/unreported_duty` for one proposal in the replay. It had fired on the orphaned branch, and the
  restore had discarded its record, so no node can name it. The rule now exempts such a firing, but not for the signer. A reviewing model
  found that the exemption also covered firings that the backup held. It was narrowed before the final run.
- That rule also expects the duties of the branch that was canonical when their window opened. It therefore failed in five uncommitted
  scenarios, where a reorg in that slot orphaned duties that had not fired, or whose records were wiped. The new branch's duties were reported.
- `Handover/lost` first accepted any loss that the command reported, even without a fault. It now needs a kill.

## Not checked

- A power loss, a real disk's faults, a partition that drops packets, and separate hosts. A kill leaves the page cache intact.
- Several beacon nodes that disagree behind one node, which is where the [known defects](../docs/known-issues.md) are.
- The gate, Gloas, 2 s slots, time sources, `--commit-lead`, lists from a URL, a certificate's renewal, and the exporter.
- Installation with systemd, Docker or Kubernetes, and the archives of the three other platforms.
