# The margin in Prometheus, readiness per type, and alerts in a crash loop

## Problem

Sixteen recording rules rebuilt the margin of `dutyd quorum` from three series per cluster and operator. They had counts and checksums, not lists, so
[different lists gave a wrong margin](bugs/margin-ignores-fenced-validators.md), and [the alert took up to 28 s](bugs/late-quorum-alert.md). Each fix had added a rule.
Readiness was one bit that the margin consumed. So it could not be false for added validators or [a disabled type](bugs/margin-counts-disabled-type.md)
without voiding the margin of every other duty.

## Decisions

**Readiness.** `ready` means what the manual says: every duty can fire. `ready_types` says which types fire for the validators that are not fenced, and the margin
is the minimum over (type, validator). An addition also clears `ready` if the added validators turn out to be pending. Telling those apart would need a scan of the
list in each status. `DutydNotReady` reads the types, so that a series of additions does not page.

**An exporter.** `dutyd quorum --exporter-listen` runs the command's own code in a loop.

| Option | Result |
|-|-|
| Name the flag `--listen` | Not built. One configuration file serves all commands, so its `listen` would turn each `dutyd quorum` into a server on the daemon's port. |
| Read the operators during each scrape | Not built. One slow list would fail the scrape, and with it the alert. |
| Read everything in each round | Not built. A list of 120,000 validators has 21 MB, and there is a round each 2 s. |
| Read a list when its node's status shows a change, and the events once per slot | Chosen. An unchanged round costs two status requests per operator. |
| Also skip the summary while its inputs are unchanged | Chosen. With four operators and 10,000 clusters, on a loaded host, it took 0.3 to 0.4 s at 40,000 validators, 0.9 to 1.2 s at 120,000 and 4.5 to 5.0 s at 400,000. It now runs about once per slot. |

Time until the alert fires, with real processes, Prometheus and 2 s slots, in one run on a loaded host: two operators killed 1.06 slots, rebooted 1.30, paused 1.47,
dropping the cluster 0.80, three on a fork 1.29. With 12 s slots, 120,000 validators in 10,000 clusters, and two of the four nodes on 0.3.0, one run took
14.3 s after two lists lost a validator, and 21.1 s after two nodes were paused. The exporter used a tenth of a core and 340 MiB. At 400,000 validators the summary can push it beyond two slots;
the next step there is to replace the maps by index in `listMembers` and `listHolders` with sorted slices.

`DutydMarginLost` now needs two evaluations too, because the operators' fences end up to 1 s apart.

A stateless report forgets a cluster whose operators are all down, which is the worst case. The exporter keeps it if none of its last operators answers. After a restart of the
exporter it cannot, so `DutydQuorumUnknown` fires while as many operators as the threshold have never answered.

**Crash loops.** `max_over_time(dutyd_ready[8m]) == 0` would fire at a node's first scrape, and miss a loop whose processes become ready. Instead `last_over_time` bridges failed scrapes,
`DutydDown` counts the changes of `up`, and `DutydCrashLoop` those of the start time.

## Tests of the replaced mechanism

All are of the second kind: they asserted a recording rule or a series that is gone. The last three rows assert the manual's promise where they asserted its opposite.

| Removed or changed | Its fault is now in |
|-|-|
| `alerts_test.yaml`: operators down, never reached, dropping, emptying or adding a cluster, exits while one is down or between two scrapes, activation while two are down | `TestMonitorFollowsChanges`; down and dropping also in `TestQuorumLossIsReportedWithinTwoSlots` |
| The same: forks, split proposers, no root, another chain, fenced or missing validators, wrong indices, disabled types | The `TestMargin*` tests of `internal/inspect`; a fork also in `TestQuorumLossIsReportedWithinTwoSlots` |
| The same: restarts of Prometheus that change labels or parameters, and `TestLostQuorumOutlastsADowntimeOfPrometheus` | The rules keep no state. The case "dropped before the start" restarts the exporter instead. |
| The same: no `clusters=true`, nodes of 0.1.0 | Gone with the parameter |
| `TestMarginOfOperatorsThatLackDifferentValidators`, `TestQuorumAlertFollowsAListChangeWithinTwoSlots` | The latter, on real processes |
| `TestClusterChecksumDependsOnlyOnTheSetOfValidators`, the cluster series in `cmd/dutyd/inspect_test.go` and `TestQueriesReturnSamplesOfARun` | Gone with the metrics |
| `TestValidatorAddedAcrossARestartIsFenced` expected a ready node | Expects the reason of the addition's fence |
| `TestNodeIsNotReadyIfItsOffsetDisablesAType` | Expects the new wording |
| `TestReloadRefusesAnInvalidTokenButNotAnUnreadableOne` | `TestReloadReplacesTheToken`, in which an unreadable file fails the reload too |
