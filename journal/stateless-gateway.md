# What a gateway without a store cannot do

Five limits of [replicas](replicas.md) are repeats or lost reports. This page has the attempt to remove each.
`internal/replicas/limits_test.go` shows what remains. A second model has [reviewed](#review) these arguments.

## A replica votes twice

Replica 1 attests under root X together with replica 2. It is wiped, its wrong clock ends its fence early, and it attests again under root Y, with replica 3.

| Attempt | Result |
|-|-|
| A process remembers the attestations that it has fired | It fires only the first. **Built.** |
| A new process replays the epoch, and blocks a validator with two earlier votes | The wipe has deleted one of them. |
| It blocks a validator with one earlier vote | That is also the input when replica 2 alone has attested on a fork, a fault that must cost nothing. It is the rule "first writer wins", which [lost 19,428 of 40,000 attestations](replicas.md#options). |
| It ignores a replica whose ID is younger than the epoch | An ID's time is from the same wrong clock. It would also silence three new replicas after `init`. |

I concluded that a restarted gateway needs a store. That was wrong: [the replicas' clocks](gateway-clocks.md#a-replica-that-votes-twice) show the fault.

## A signer switches between a node and a gateway

A node's ID names a batch, and a gateway's a validator. [One ID per batch](gateway-events.md) lost duties at a gateway, and equal IDs would not cover an
attestation that a reorg has moved.

The gateway could recognise a node's cursor, and send the rest of that epoch as `expired`. But the signer's cursor is a gateway's after its first event. At the
next reconnection it is the same request as that of a signer that has never read a node, for which the slot in progress must repeat as `fired`. A signer
that starts without a cursor is never recognised. So the rule would cost each switch an epoch of attestations, and still not make it safe. I did not build it.

The [review](#review) showed that a refusal keeps the cursor, and [that is built](bugs/signer-switches-to-a-gateway.md). Two pairs of equal requests remain. One without a cursor
equals a restarted signer's, which must get the slot in progress. A node's slot event has the ID of one from a gateway of 0.4.0, whose refusal would cost an
upgrade up to an epoch. A gateway does [recognise those of its own replicas](bugs/slot-cursor-repeats-moved-attestation.md). Deduplication in the Go client would cover neither a restart nor other languages, so it is in `host.StartLog`.

## Two signers

Two signers send the same requests as a signer and a monitor, or as a signer that reconnects while its dead connection is still open. Each of those must get
every duty. Only the signers know which has performed one, so they must share their IDs. A node has the same limit.

## A cursor repeats its slot

[Past slots](past-slots.md#repeats-after-a-cursor) has the two histories that give one cursor. Without the repeat, the model finds a duty without any event.

## A replay lacks a voter

The input is one vote, one miss and one replica without records. Whether the third had voted is on no disk, so `unconfirmed` is the only right answer.

A slot is `no_record` if two replicas do not send it in time. I tried waiting for stalled replicas without that timeout. None of 250 seeds failed at the gateway,
but the checker requires no catching up without two replicas. A signer that resumes would get no slot and no miss for the whole outage, and never if two hosts
are lost. I kept the timeout: the answer says that the slot is unknown, and is not cached for a later replay.

I checked the other evidence again. The chain shows whether a signer has performed the duty, but not whether it has had two votes, and a gateway process that has seen the votes already serves them from memory.

## Two restored replicas

Replicas 0 and 1 were down in a slot, as replica 2 was, and are restored from their own backups. Each then sends the miss `downtime`. They send the same
if both have fired the duty, and are restored from a backup of replica 2. A miss is derived, and names no process. Counting such histories separately gave
[78 false outcomes in the model](past-slots.md). Another slot's firings would show the copy, but a store does not say at which slot it has changed machines.
No second model has reviewed this pair.

## Review

The verdicts are model-labelled, and come from reading the code. Both failures have since been fixed.

| Case | Verdict |
|-|-|
| A replica votes twice | **Fails as stated.** A fork of replica 2 alone has another input: replica 1 has neither a new ID nor a wrong clock. The gateway already measures that clock, for the state `wrong_clock`. It could refuse such a replica's vote for a validator with one earlier vote. An equal input needs a further fault, such as a reboot that corrects the clock. |
| A signer switches | **Fails for a signer with a cursor**, which is the tested case: its first request has a node's ID. The gateway could refuse that request until the next epoch, and so never give it a cursor of its own. It holds for a signer without a cursor. |
| Two signers | Holds. Closing the older connection would make both reconnect in turn. |
| A cursor repeats its slot | Holds while a cursor is the event's ID, as the API promises. A cursor with a position for each replica would tell the two histories apart, while those replicas answer. |
| A replay lacks a voter | Holds. A slow replica equals a lost one until the timeout. |
