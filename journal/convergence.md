# Convergence after faults

## Problem

Model testers found 18 bugs with their own beacon node, and the seeds had found none of them. Most had one cause: a state that excludes an
upstream, a root or a validator was cleared only by one message, which need not come. The simulated node lacked some of their
behaviours, a seed rarely has no event stream at all, and the checker requires little while an upstream has any fault.

## Decision

The node has three more behaviours: a rejection of exited validators at another endpoint or with another status, a spec with an outdated
Gloas epoch until an upgrade, and the earlier root for the fork epoch's payload committee. They are parameters, not fault kinds, because a
new kind would change what every seed draws.

A run is compared with a *reference*: the same plan without the faults of operators and upstreams. From two leases and four requests after
the last fault, it must fire what is required of the reference. The checker's model of a faulty upstream therefore excuses nothing.
Attestations count from the next epoch, because a fence or a lock can bar them until then.

- `TestNodeConvergesAfterDrawnFaults` ends a seed's faults after 64 slots and adds the behaviours. In half of the seeds all upstreams but
  one then fail, which shows a node that still excludes that one.
- `TestNodeConvergesAfterServerBehaviors` runs 17 written plans.

A newly started node was the first idea for the reference. It is fenced and has no sets, so it requires less than one that has always run.

## What it finds

On the code of `90bd462`, 13 of the first 100 drawn seeds failed, in a version that also rejected sync requests. 11 of the 17 plans fail
there. The other six pass there too, with 4 to 12 timings each, so they do not show the bugs that they were written after: an announced
block as the dependent root, two with optimistic flags, a slow first upstream at a start, activations in a downtime, and v1 proposers
without a stream. The core's scripts and the adapter's tests are the regression tests of those bugs. The comma-separated `topics` and the
size of response headers exist only in HTTP, which the simulation lacks, and the check makes no query for a past epoch.

On the fixed code it found two wrong answers and a loss: `not_assigned` for a rejected member of a sync committee, `not_assigned` for
payload attesters beside an outdated upstream, and late proposals after a rate-limited balancer leaves a fork.
