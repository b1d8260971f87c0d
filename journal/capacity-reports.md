# One answer to "will it fire?"

## Problem

A replica's state, `quorum` and `maintenance` each read another part of the status. Eight scripts showed a node that one
of them counted, and that did not fire. The status itself lacked three facts: which validators the node lists, how many
it cannot fire, and which attestations it has spent on a fork.

## Decisions

The scheduler derives those facts, and package `capacity` answers from a status, so a command needs no new route. The
alternatives below were rejected by reasoning, not by measurement.

| Question | Chosen | Rejected |
|-|-|-|
| Will it fire in later epochs? | It has the next epoch's attestations, and its proposals if the chain has decided them. | A voting upstream alone: its duty route can fail. The held set alone: it says nothing about a downtime of two epochs. |
| Has a replica the same list? | A digest of confirmed indices and clusters | Counts miss changed cluster IDs. Absences show only after a duty has passed, and stay after a repair. |
| Is a replica with fenced validators a spare? | Unless it has more than both others | "Never" makes a gateway unready for up to an epoch after each addition, although no stop would cost more. |
| Where are spent attestations found? | Outside the actor, once per set | In the actor, it would be one search per fired validator, on the firing path of a restart. |
| How long does a spent attestation count? | Until the epoch ends | Until its new slot: replicas' counts would then differ at each slot's start. |

A validator that no operator can attest for again is left out of the margin. Otherwise each real reorg would read as a lost
quorum, although no operator's loss could cost anything more.

**A wrong guess.** The first rule needed every operator to have spent it. With three operators on a fork, the fourth was then the
only holder, and `TestQuorumLossIsReportedWithinTwoSlots` read a margin of −3 instead of 0. A quorum of firings now
suffices. That test also required all four to be ready, and now requires them to be up, unfenced and resolved.

## Open

- Replicas compare counts of fenced validators, so two different sets of one size look equal.
- The gateway's own check for attestations on a fork remains, because the simulated replicas have no scheduler's status.
- No seeded test compares the tools with what then happens.
