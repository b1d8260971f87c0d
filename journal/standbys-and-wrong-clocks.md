# Which repeats evidence can prevent

**Problem.** Aimed plans still repeated duties, and several known issues had neither a failed attempt nor two situations with equal inputs. A model traced the
plans and wrote this page; no other has checked it.

## Results

Each pair differs only in these changes, except the last, whose "before" also lacks other fixes of the same day. The plans were traced only after the measurement.

| Before → after | With a repeat | With a lost record | Canonical firings | Early | Late |
|-|-|-|-|-|-|
| 2,961 standby plans from 140010001, debugged | 32 → 25 | 0 → 0 | 2,462,748 → 2,462,660 | 2,207 → 2,211 | 1,733 → 1,672 |
| 2,024 standby plans from 140100001 | 22 → 20 | 0 → 0 | 1,683,926 → 1,683,897 | 1,382 → 1,382 | 1,167 → 1,141 |
| 400 seeds with wrong clocks from 140100001 | 3 → 3 | 0 → 0 | 869,424 → 869,452 | 4,534 → 4,504 | 2,528 → 2,525 |
| 600 parameter plans from 140100001 | 1 → 1 | 4 → 2 | 948,909 → 947,798 | 6,260 → 6,242 | 1,914 → 1,909 |
| 600 parameter plans from 140200001 | 8 → 7 | 4 → 4 | 944,914 → 944,555 | 6,970 → 6,977 | 2,570 → 2,570 |

The standby plans are those of `experiments/handoverplans` with a standby. 600 restart plans and 400 plain seeds from 140000001 had no repeat before or after.
**So the aim of none is missed.** Every remaining repeat has a standby or a lost disk together with a wrong clock or a wrong spec:

| Plans | Cause | Known issue |
|-|-|-|
| 16 of the 25 | The only upstream or the first of two shares the standby's error. | `standby-with-a-wrong-clock`, `first-of-two-shares-a-fast-clock` |
| The other 9 | The standby is 1.5 s fast. | `slightly-fast-standby` |
| The 3 seeds, and replica seed 92100168 | The standby is 20 s or more fast, and its only upstream sends no `Date`. | `standby-with-a-wrong-clock` |
| The 8 parameter plans | A host without a slot time meets frozen upstreams with slots that are too long. One had lost it through [a bug](bugs/start-without-a-spec-loses-the-slot-time.md). | `frozen-head-fits-a-wrong-slot-duration` |

Two lost records that were shrunk follow a wrong change to shorter slots and two history losses, beside a frozen upstream (140100149, 140200517). The record is on
the disk, but a subscriber has passed its slot. The process in between had published slots under an unproven duration, and recorded no slot time.
That was [fixed later](bugs/unproven-change-records-no-slot-time.md).

## Rules that were tried and not kept

| Rule | Gain | Cost |
|-|-|-|
| After a downtime of over a slot, fence what is due in a slot that begins within 2 s, instead of 1 s (`experiments/widerfences/margin_after_a_long_downtime.patch`) | `slightly-fast-standby` passes, and the 25 repeats fall to 16. | 1.0% of the firings of 600 dense restart plans, of which 58 fail instead of 12. The earlier margin cost 11.6%. |
| Without a recent commit, a slow `Date` wins a tie once the head is not current | `first-of-two-shares-a-fast-clock` passes. The 25 repeats fall to 21, and early firings to 2,061. | A right clock is silenced in five empty slots beside one healthy upstream, against the clock's second rule. |
| Two roots of the next boundary revoke no permitted root | `reorg-at-a-start-blocks-the-epoch` fails with 6 of 40 seeds instead of 29. | 100 seeds of `standby_attests_under_the_root_of_a_forked_backend` have 3 repeats instead of none. |

The first is a close call. A long downtime is the only sign of a switch that a primary has, and each plain stop of that length gives it too, for which the manual
promises the limit of 1 s. It also leaves out a switch that follows the manual, which is a history loss; covering that would charge every reboot.

## Evidence that is not used

- **A refuted step at the primary's stop.** In the four seeds without a `Date`, the primary had seen its own clock jump by the standby's error. A fence to that
  clock would cover them. Not built: a plain restart during a wrong step would then stay silent for the step's size after the correction.
- **A block's execution timestamp** proves the slot duration even of a frozen head. dutyd reads no blocks. A real beacon node with a wrong duration could not have
  imported that block, so the case needs a proxy that takes the spec from another network. It would also decide `old-head-on-a-young-chain`, whose input is otherwise
  that of a chain with slightly longer slots and a current head. The request for sync aggregates does not suffice: it needs a public extension of the client,
  a wait before a new host's first slot, and from Gloas on the payload's envelope, because the block then has no timestamp. Nobody has built that, so both are open defects.
- **Headers from the new branch down to the attesters' root** would decide `reorg-at-a-start-blocks-the-epoch`, with up to an epoch of requests. The revocation must be
  durable before them, because a kill would lose the sign.

## Equal inputs

| Case | Situation that is hurt | Situation with the same input |
|-|-|-|
| `init-at-a-switch` | A standby is initialized and started within two slots, after a reorg. | A new node's first start |
| `time-sources-share-an-error` | Most sources are 400 ms fast, and the wall clock is right. | The sources are right, and the wall clock is 400 ms slow. |
| `half-share-a-backward-step` | The clock and one upstream of two step back wrongly. | Both are corrected, and the other upstream keeps the error. A right clock must fire beside one healthy upstream. |
| Seed 140000185 | A slow clock is corrected in empty slots, and waits for the next block. | A right clock steps wrongly to the time of a fast upstream. |
| `wrong-clock-falsifies-misses`, the standby | It has fired slots of the node's later downtime. | A downtime without a standby, whose duties are missed |
| The same, the slew | The slots close after a deep reorg. | Slots that close after that reorg on a right clock. Events name the branch in use. |

`early-block-after-a-reboot` and the rest of `slow-upstream-after-reboot` have [their pairs](indistinguishable-clock-cases.md) already, and
[the three early commits](soak.md) a failed search. That a step of a provisional clock ends `spanning` in an outage is no bug: a reboot at that moment has the same evidence.

## The fence of a deleted marker

Six replica seeds that pass at `dd29cab6` failed with `P5/not_fired`: 143003187, 143003327, 143003461, 143003566, 143003578 and 143003984. Each shrinks to a marker that is
deleted during a pause, so none is another draw of latencies. A model that had not written the fence ran each shrunk plan with ten other seeds:

| Failing runs of 60 | At `dd29cab6` | With the fence | With the checker's new rule |
|-|-|-|-|
| With the deletion | 0 | 53 | 0 |
| Without it | 0 | 0 | 0 |

The fence stays. It needs a deleted runtime directory, which no promise covers and which is the manual's way to say that another node has fired. Without it, the
same input repeats duties. In 559 plans from 146001001 that delete a marker around a pause, a suspension, a disk fault, a kill or a clock step, only pauses and
suspensions lost required duties, in 78 plans.

Two guesses for the checker's rule were wrong. The node's epoch lock does not shorten this fence, which is that of a lost disk (36 plans). A deletion up to 384 ms before
the pause counted too (2 plans), probably because a commit writes to the deleted file and postpones the refresh. The rule allows 500 ms.

## Old seeds

The four seeds of [the first sweep](unexplained-seeds.md) that nobody had traced were run at their commit. In 2000579 a corrupt store takes the wrong spec of the only
upstream that answers, and repeats slot events. In 2005364 a first start meets another chain and a wrong spec. Both shrunk plans pass now, and are tests. The lost records of
2005574 and 2007809 had fired 48 s and 87 minutes late, after a slow clock at a reboot and beside a wrong spec. Their original plans pass now.

## Changed tests

| Test | Change |
|-|-|
| The checker's first start | It must attest within two slots of `init`, instead of an epoch, as the manual now says. |
| `TestFirstStartKeepsTheEpochAfterARecentInit` | The same limit, inside an epoch and across its start |
| `TestFirstLeadingDatePostponesOrDelaysTheFences`, `TestOneLeadingDateOfTwoWaitsForTheOther` | Without a commit, one leading `Date` of two postpones at once. `TestLeadWinsATieWithoutARecentCommit` replaces the second test's rows for that start. |
| `TestRestartDuringTheFirstVoteOfABootPostponesTheFences` | It has three upstreams, so that the vote is still pending. |
| The restart model | Its rules in use no longer include the undone exemption of earlier orphans. |
