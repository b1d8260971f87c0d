# An operator's trial of the 0.4.0 tools

The tester was a model that acted as an operator. It had the manual, `deploy/` and `--help`, and read no source, test or journal entry.
It ran commit `a7724989`, reported its findings, and retried them on `5156d8a4`.

## Setup

Real processes on one shared host with 32 cores and a load average of 26 to 78, with the stores in memory. One `dutysim beacon` served 400,000 validators,
4 s slots and epochs of 8 slots. Three groups of four operators each listed 40,000 validators in 10,000 clusters. Each operator's signer was a
recording subscriber. A duty counts as lost if an undisturbed operator's signer received it and this operator's did not.

No gateway, reorg, Kubernetes cluster or real Web3Signer was run. The simulated chain includes every duty, so `orphaned` and `never_seen` did not occur.

## Results

| Command | Time | Load | `--json` |
|-|-|-|-|
| `explain` for a cluster or a validator | 0.02 to 0.16 s | 32 to 64 | Works |
| `explain` for a slot of 10,000 duties | 0.27 to 0.43 s | 32 to 64 | Not run |
| `quorum` | 0.12 to 0.65 s; 3.2 s with a paused operator, by its 3 s timeout | 48 to 78 | Works |
| `maintenance` without `--wait` | 0.02 to 0.48 s | 51 to 68 | Works |
| `handover`, which waits for a slot's last duty | 1.8 to 4.1 s; a refusal at most 0.26 s | 26 to 78 | Works |
| `reload`, `status`, `version` | Under 0.1 s | 48 to 78 | Works |

**Access.** A token for two clusters sent 38 requests over TLS to the HTTP API and the Beacon API, read a stream with notices, and scraped the exporter.
No response had a cluster or a duty of another tenant, apart from the chain's public proposers. A foreign validator and an unlisted one got the same status.
The valid streams stayed open through a new token, a new certificate, a mismatched key and five invalid access files. The revoked token's stream closed, and its next request got 401.
Block building, subscriptions and the gate were not tried.

**Explain.** It agreed with the recordings for `fired`, `missed (downtime)`, `missed (deadline)`, `in_time`, `late`, `not_delivered` and `unknown (restart)`.

**Quorum.** All 10,000 clusters were `healthy` with four signers, had `no_margin` without one signer or one operator, and `quorum_lost` without both.

**Maintenance.** After `--wait` returned, the node was stopped, and started 0.35 s before the duration's end. A reboot also deleted the runtime directory.
No loss exceeded its prediction for any duty type, and no duty was repeated.

| Stop | Attestations predicted | Lost | Proposals predicted, lost |
|-|-|-|-|
| Restart, 1 s | 5,091 | 0 | 0, 0 |
| Restart, 10 s | 15,147 | 15,147 | 0, 0 |
| Restart, 25 s | 34,965 | 34,965 | 0, 0 |
| Restart, 40 s, `--max-proposals 2` | 55,225 | 50,229 | 2, 2 |
| Reboot, 3 s | 9,864 | 4,952 | 0, 0 |
| Reboot, 6 s, with another operator down and without `--operators` | 15,091 | 10,081 | 0, 0 |
| Reboot, 10 s | 20,063 | 15,072 | 0, 0 |
| Reboot, 20 s, after waiting for another operator's return | 29,839 | 24,965 | 0, 0 |

With `--operators` and one of them down, the command refused and named it. Three operators that ran `--wait` at once stopped in turn, and each of 332,901 duties had three firings or four.

**Handover** of 400 validators, in both directions. No duty was repeated, except by defect 1.

| Case | Runs | Lost |
|-|-|-|
| Not interrupted, two of them between polling nodes | 9 | Nothing |
| Killed between the release and its acceptance, and run again 6 s later | 1 | 2 slots, as printed: 90 attestations |
| The same with 8 s, across an epoch's start | 1 | 3 slots and a fenced epoch, as printed: 456 attestations |
| `--list-timeout` interrupted after the edit of a polled list | 2 | 248 and 258 attestations: defect 5 |
| The same, but the edited list is empty, so no poll applies it | 2 | Nothing |

**Polled lists.** A swapped directory was applied by the next check, 6 s later, at a poll interval of 1 s. The previous list stayed in use for an empty directory, two cluster IDs for one validator and a stray README.
From a mock of Web3Signer's keys, it stayed for status 500, `[]`, three kinds of truncation, an HTML page, an error object and 19,999 of 40,000 keys.

**Helm.** The chart rendered for one node and for three replicas, and refused six of seven sets of wrong values. The first start can be followed from the manual.
As plain processes with the chart's configuration keys, `await-init` ended 0.5 s after `dutyd init`.

## Defects

| # | Finding on `a7724989` | On `5156d8a4` |
|-|-|-|
| 1 | `handover` with swapped `--from` and `--to` exited with 0 and "already has these 400 validators". After step 4, both nodes fired: 255 attestations and 581 other duties twice in 50 s. | Fixed: it fails. So does the repetition of a complete move. |
| 2 | `quorum` with a scoped token for one operator printed "20514 lost" for duties that had three firings, and named no cause. With fewer URLs than the threshold, it printed "302876 lost". | Fixed: `unknown`, with the cause |
| 3 | `explain` said "had no duty" for a slot in which the node did not list the validator, also for an attestation that a handover had lost. | Fixed: `unknown (no_record)`, or "no record" |
| 4 | A restart applied a URL's 100 keys in place of 40,000, which a poll refuses. | Fixed: the stored list stays. |
| 5 | If `handover --list-timeout` is interrupted after the edit, the old node's poll applies the removal at once. The repeated command fails, and step 4 fences the validators. | Kept, so that no duty fires twice. A signal now [completes the move](handover.md#interruptions). |
| 6 | `explain` silently used only the last of two `--validator` flags. | Fixed: an error |
| 7 | `status` had no warning while polls failed. | Fixed: `poll_failed` |
| 8 | After a revocation, `reload` printed only "0 added, 0 removed, 0 pending". | The text has a line for tokens and the certificate, even on a node without either. The JSON has nothing. |
| 9 | Confusing messages: "Ready for only" all six types; "response of 127.0.0.1:1" for line 1; a "[redacted]" URL for commas in `quorum`; "URLs 3 and 4" of three in `maintenance` | Fixed |
| 10 | `quorum` said "so any were lost" of the slots before `dutyd init`. | Reworded, according to its author; not retried |
| 11 | A token with a misspelled cluster loads without a notice. | Open. The log and `reload` now [name it](access.md#clusters-that-no-validator-has). |
| 12 | `dutyd version` names no commit after `make build` in a git worktree. | Open |
| 13 | The chart renders a misspelled key of `settings`. | Not retried |

## A paused operator

`quorum` waited 3 s for a paused operator, to call it down. A shorter timeout alone would call a distant one down: TLS needs three round trips, about 1 s across the globe.
A single report now limits each round trip to 500 ms, and calls a silent operator `unknown`. Its clusters then show the margin without it, and the state `unknown`.
With 40,000 validators, one of four operators paused and a load average of 100, `quorum` took 0.54 to 0.57 s in four runs, and `maintenance` 0.59 s. The author measured that.

## Where the manual was unclear

- The README did not link the page of `dutyd explain`. It does now.
- [Access](../docs/access.md) promises 403 outside a token's clusters. `/v1/explain` answers 400 for a foreign validator, and the Beacon API 404 for the liveness route.
- [Kubernetes](../docs/kubernetes.md) ends the installation with `dutyd status`, but does not say whether the node is ready during its first, fenced epoch.
- [Explain](../docs/explain.md) does not say that a replay with `to_slot` in the past leaves a duty `not_delivered`. The same stream without `to_slot` makes it `late`.
