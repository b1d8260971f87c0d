# Heads decide whether a clock is used

This replaces the slot votes of [the interval clock](interval-clock.md) and parts of [time sources](time-sources.md).

## Problem

Release 0.1.0 took `head_slot + sync_distance` for an upstream's clock, voted on it, and kept up to 16 candidate clocks on
`CLOCK_MONOTONIC`. With a right wall clock, it stopped for good when a node changed its meaning of `sync_distance`, never started beside
blocks that arrive 4.5 s late, fired nothing beside a node whose clock was 1.2 s fast, and needed a new block after a reboot (6.9 s at the
median). With a clock that was 4 h fast on both the host and its node, it moved the cursor by 7,200 slots. chrony slews `CLOCK_MONOTONIC`
by up to 8.3%, which moved the sources' interval by 385 ms and a rejected step's earlier clock by 1.9 s.

## Decisions

| Question | Options | Choice and reason |
|-|-|-|
| Evidence | `sync_distance`, `Date`, heads | Heads. The first has two meanings, and the second can be the host's own clock or a cache's. `Date` only breaks ties and reports. |
| Detecting a slew or many small steps | The wall clock's extremes; a follower | A record that follows the wall clock at no more than 200 ppm. It is itself within `max-drift` of true time while the wall clock is, so one comparison finds every kind of step, also across restarts. |
| When to select after a step | At the first answer; after all answers; the first answer, revisable for 3 s | The last. The first lets a frozen node select a clock that is minutes slow; the second loses duties to one hung node. |
| A rejected wall clock that is slewed back | Accept it on entering the kept interval; use it only while inside | The second. chrony overshoots by 1.9 s, and the first would follow that by a second. |
| Holdover after sources fail | Both ends of the interval; `latest` only | `latest` only, and only where a jump could skip a window. The holdover of `earliest` made a proposal 402 ms early after a leap second. |
| Reading `adjtimex` | Poll every 4 s; at each step | At each step of the actor. A poll leaves up to 4 s in which an unsynchronized host counts as synchronized. Queries never call it. |
| A `Date` that is 1.2 s off | Rely on routine probes; timed probes | One header shows that error one time in five, and a steady process sends few probes. Up to three timed probes find it at each of 100 phases, and an exact node gets none. |

## Rules that drawn plans changed

**A provisional clock waits for the first `Date`.** A host rebooted with a clock 48 slots fast, beside four nodes that answered in 5 ms. The
stored head admitted that clock at the first reading, the cursor moved, and the `Date` headers stopped the clock milliseconds later. After
the correction the operator fired nothing until true time had reached the cursor. Moving the cursor back was rejected: the epoch, the votes
and the sets would have to follow. The clock now waits until a `Date` or every node's answer has arrived, for at most the 2 × `max-drift`
that the fence of a reboot bars anyway. An outage, or half of the nodes on the same wrong clock, still costs up to two epochs.

**Only most `Date` headers reject a step.** The clock with more fitting headers used to win. One node of three was 1.7 s slow, and the host's
clock was corrected by 1.2 s: the right nodes' headers fitted both clocks, the wrong node's only the old one, and duties fired 1.2 s late
from then on. Now a tie goes to the wall clock unless most headers contradict it, the same test that a provisional clock has. A node that
sends no `Date` no longer counts as one that agrees.

**`Date` headers can end the kept clock.** A host and its nodes were 5 s fast, a further step was rejected, and then all clocks were corrected.
Only early heads could change a final selection, and a fast clock has none, so every duty fired 4.9 s early until the next reboot. Now each
head event causes a probe while the kept clock is in use, and headers that fit the wall clock select it, unless it is slewing. (Requiring that they
contradict the kept clock left one in use that was 0.7 s slow.) The newest head must be current
on it, or a frozen node that shares a backward step would undo the selection.
At least as many headers must fit the wall clock as the kept one. A first version asked only that most do not contradict it, and the 17 s wide
bounds of one hung probe, of two upstreams, accepted a step of 2.6 s.

**A `Date` that fits both clocks supports neither.** A correction by 1.2 s fell into a run of empty slots. The last head was just current on the
slow kept clock and just too old on the wall clock, and the right nodes' headers fitted both, so the kept clock won for good and duties fired
after their slots. The interval now spans both clocks until the next block.

**A slew that ends near the kept clock counts like a step.** A wall clock that had been slewed back stayed on trial for 42 minutes, until the kept
interval had doubled. A second slew within `max-drift` then took it out of that interval, and a right clock was rejected. It is now accepted once
it has kept the counter's rate for a second within 2 × `max-drift` of the kept clock.

What remains: while most nodes have the host's former error, they reject its correction. Right nodes beside a wrong step give the same
heads and headers, and following that step would fire outside the slot.

## Removed

- **The detection of `testing/synctest`.** The counter is `time.Now` plus a cached lead of the raw clock over the monotonic one, so it follows
  virtual time by construction. The goroutine that blocked on a timerfd for steps is gone: the clock is read at least once a second, so a
  step or the end of a suspend is noticed up to 1 s later than before.
- **The record of `dutyd init`.** No head has checked that clock, so a clock that was hours fast at `init` would count as accepted.

## Kept: the timer slack of the runtime's monitor thread

Six daemons ran at once on the rewritten core, with 40,000 validators, 2 s slots and no subscriber, on a shared host at a load of 40 to 50.
CPU per epoch over two epochs was 0.34, 0.34 and 0.34 s with the slack, and 0.39, 0.42 and 0.40 s without. It saves 16% for 45 lines.

## What it gives up

- A clock that is seconds fast at a reboot, or that steps between `init` and the first start, is only reported.
- Without `Date` headers the kept clock is never selected. Accepting it on a head alone was considered when a test transport sent none:
  after a virtual machine's pause the kept clock is slow and a frozen node's head is current on it, so a right wall clock would fire late.

## Size

The pure package went from 1,483 to about 1,090 lines, comments included. The aim was 700. A second pass made the zero interval the empty
one, which removed the constructors, and dropped the ranking of clocks; the rules above took all of that back. Dropping the timed probes
was considered: routine requests keep their phase within the second, so they can miss an error of 1.2 s for good. The rate bounds of NTP sources (about 60 lines)
stay because 200 ppm alone adds 13 ms between polls, against a target of 5 ms.

## Which conditions the tests need

Each operand of `&&` and `||` in the package was disabled by itself. The package's tests missed 35 of 105. Three were redundant and are gone, and
new tests catch all but six of the rest: five in the pruning and the two contradiction tests of an NTP source's history, and the exclusion of a
provisional clock from the selection after a step. Later rules added three more.
