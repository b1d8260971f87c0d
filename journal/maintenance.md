# A safe time to stop

`dutyd duties` used to suggest the next gap without a proposal. It knew nothing of fences, so a reboot of 90 s in such a gap lost 44,998 attestations
when the gap contained an epoch's start, against 9,996 inside an epoch. `dutyd maintenance` replaces it.

## Where the fence rules come from

| Option | Verdict |
|-|-|
| Restate them in the command | Not built. A copy of five rules and their margins would drift from the node's. |
| A route on the daemon that asks its own `Firer` | Not built. It needs a request to the actor, and in an upgrade the fence is set by the *next* binary. |
| The command runs the first step of a real `firing.Firer` on a synthetic `stored.Start` | Chosen. It needs one exported method and a stub of `Schedule`, and a plan of 64 candidates takes under 30 ms with the requests. |

The command still has margins of its own, because they are not rules of the node: 500 ms for a delivery, 500 ms for the caller's stop, 3 s for the upstreams'
first answers, the commit lead, and any clock error within `max-drift` after a reboot.

The default covers a reboot, whose fence contains that of a restart. A user who forgets a flag then waits longer, and loses nothing.

## Candidates

Each slot has one candidate, just after its last duty. Slot starts were my first idea, but they charge every stop a whole slot. After the aggregations there are 3 s
in which a restart's fence reaches no slot, so a node of 40,000 validators can restart for 1.5 s at no cost. I saw that on a real process.

An epoch counts as fenced if the attestations' fence outlasts that of the other types. This finds, without a rule for it, that a reboot without a lock is
harmless if it ends in an epoch's last slot.

A reboot in the next epoch needs a lock that does not exist yet. Omitting such windows would answer "none" for the last 90 s of each epoch, so they are shown
with `assumes_lock`, and `--wait` does not return on one.

I expected 40,000 validators to leave no window. They are 4% of the stake, so 72% of the windows of 90 s have no proposal. Only a node with most of its chain has none,
as in the simulator's default. `--max-proposals` serves that case. A fallback to the cheapest stop at `--max-wait` was dropped unbuilt: it cannot compare a known
window with one whose proposers are unknown, so it would either stop too early or always at the end.

## Operators that wait together

The operators of a cluster have the same proposals, and so the same windows. Four commands that each check the other three would all return in the same millisecond.
Turns by slot number need an order that all agree on, and 200 operators would wait up to 200 slots. Instead a waiting command holds a subscription whose name has
its start time. The status already shows subscribers, so the daemon has no new state, and an announcement ends with its process.

On real processes, four operators with 40,000 validators began to wait at the same moment. Each stopped in turn, and no duty lacked three firings:

| Stop | Predicted attestations | Lost or late |
|-|-|-|
| Reboot, 20 s | 2,455 | 2,455 |
| Restart, 1.5 s | 0 | 1,189 |
| Restart, 30 s | 3,833 | 3,833 |
| Reboot, 60 s | 6,264 | 6,264 |

My script started each node about 0.8 s after `running_by`, and the second one's fence then reached the next slot. A repeat that kept the time lost nothing.
A "reboot" here deletes the runtime directory. Three replicas that waited together also stopped in turn, and their gateway delivered 17,455 duties, all `fired`.

## The test of the bound

`internal/maintenance/bound_test.go` runs the real scheduler in virtual time, with random durations up to 7 minutes, phases, forks, clock errors, commit leads and latencies.
It counts a late duty as lost. In 1,200 cases no bound was exceeded. Of 12,277 predicted attestations, 9,938 were lost; a third of the starts come earlier than they may.

- The first version passed 120 seeds, and so did mutants without the commit lead or the clock's error (24 seeds). Half of the starts now come just before a slot, which fails both.
- A mutant without the 3 s still passes 150 seeds, with latencies up to 1 s. The margin is what the vote allows a healthy upstream, and the test does not show that it is needed.
- In 1,000 cases, 6 had a late proposal at an epoch's start, minutes after the downtime, each before Fulu on a fast clock. That proposer is fetched inside its slot whether or not the
  node has stopped, so the test now requires only that it fires.

**A set is resolved before it is stored.** The prediction first counted each resolved set as stored. With syncs of 300 ms, a kill just after the next epoch's set had
resolved, and a start in that epoch, lost 153 attestations, about twice the bound. The status now marks the sets that a restart would find, and the prediction uses only those.

**The first test of that passed without the fix.** I blamed the write that continues after a stop inside a test, and then a start too early in the epoch. The cause was
that virtual time begins in 2000, when the host's uptime is negative. The marker keeps the greatest uptime that it has seen, which was 0, so no restart saw a downtime.
The 1,200 cases above thus checked the fences of reboots only. The fixture now starts after the host's boot, and 200 cases keep the bound.
