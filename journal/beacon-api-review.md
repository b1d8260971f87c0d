# Independent review of the Beacon API client

The client had met one real node (Lodestar 1.5.1, Altair), and the simulated node shares its protocol assumptions. A
model that wrote none of the code read `internal/beacon`, the validation in `internal/dutyset` and the protocol
assumptions in `internal/core` against the sources below, on 2027-01-08.

**All server behaviour here was read, not observed.** The tests use fixtures written from that reading. Each fix has a
test that failed before it.

| Source | Revision |
|-|-|
| ethereum/beacon-APIs | `03779f5` (v5.0.0 + 4) |
| ethereum/consensus-specs | `96c24f0bf` (v1.7.5 + 4) |
| Lighthouse | `b31bb4ede9` (v9.0.0) |
| Prysm | `3721702773` (v7.5.0 + 20) |
| Nimbus | `0608140f3` (v26.12.1, which schedules Gloas on mainnet) |
| Teku | `82925a34b4` (26.8.0 + 90, four months old, no Gloas epoch for mainnet); the parent of `df3159e87e` |
| Javalin, Teku's HTTP framework | `SseHandler.kt` at `076f1de6e1`, `JavalinServlet.kt` at `075952e56e` |
| Lodestar | npm package `@lodestar/beacon-node` 1.44.0 |

R(e) is the root of the last block before epoch e.

## Faults fixed

**1. No PTC duty in the Gloas fork epoch on three of five servers.** The spec, Lighthouse and Prysm use R(e) for that
epoch. Nimbus (`getEpochPtcs`), Lodestar (`getPtcDuties`) and Teku (`getPtcDutiesFromIndicesAndState`) report R(e-1),
so the state machine would have treated every response as orphaned.

- Rejected: accept either root. R(e-1) does not change when the last block before the fork does, so a stale set
  would stay in use.
- Chosen: probe R(e) before the request. If the response has R(e-1), probe R(e) again and key the set by it if it is
  unchanged. That adds one request on a conforming server and three on the others, in one epoch.
- Not covered: a reorg and its reversal between the two probes. Also, that Teku revision computes the committee from the
  state at the start of e-1, so it can be wrong where an effective balance changes at the fork. Nimbus and Lodestar use
  the upgraded state.

**2. No event stream on Teku before 26.7.** The fallback from `head_v2` required status 400. Javalin flushes status 200
before Teku parses the topics, then appends the JSON error to the body and closes it. The client would have reconnected
with the same topics indefinitely. It now reads a JSON document at the start of a stream as an error, and falls back on
its code. Rejected: fall back whenever a stream ends without an event, which would hide a restart from the state machine.
A reproduction on Javalin 7.2.2 was not run, because Maven could not resolve any artifact.

**3. One mistyped index stopped all validators on Teku and Nimbus.** The spec omits unknown IDs, but both fail the whole
lookup for an index above 2^31-1. Such an index is no longer sent, and counts as unknown like any other unknown index.

**4. `el_offline` was ignored.** Without its execution client, Lighthouse imports no block, and its sync tolerance is 32
slots. Meanwhile it computes duties as if those slots were empty, and a single upstream has no other head to be compared
with. Rejected: the flag alone, because Lighthouse also sets it after one failed payload, and excluding the only upstream
costs duties. Chosen: the flag with a `sync_distance` above 2. Teku and Lodestar report distance 0 until they declare
themselves syncing, so this does not cover them. That needs the local clock, which only the state machine has.

**5. Prysm's `sync_distance` wraps.** Prysm imports a block up to 500 ms early and subtracts unsigned slots. The client
rejected 2^64-1 as an overflow, which cost retries and a misleading error.

**6. Batches shared one 60 s timeout.** A lookup whose batches took longer in total restarted from the first batch
indefinitely, and so did duty requests. The timeout now applies to each HTTP request. One full lookup batch (41,000 public
keys, about 19 MB) must still arrive within it.

**7. A list that started could not be reloaded.** A validator listed by public key and by index in different clusters
passes at start, where the two cannot be related, but failed every reload.

- Rejected: fail the lookup. One line would stop all validators, after the start has succeeded.
- Rejected: let the public key always win. A reload could then move a validator out of its cluster without an error.
- Chosen: the registry records the conflicts that a lookup finds. A reload accepts those and refuses new ones.

## Mismatches in the state machine, open at the time of the review

- An upstream that does not know Gloas keeps its vote after the fork, for as long as blocks of its obsolete fork move
  its head.
- A fork schedule that arrives during or after the fork epoch adds the PTC tracks only at the next epoch boundary.
- Before Altair, Lighthouse and Nimbus answer a sync request for the fork epoch with an empty list. The prefetch takes
  that as "not assigned" for one epoch. Only a test network that starts before Altair is affected.

## Checked, no mismatch

| Subject | Result |
|-|-|
| Attester root; PTC root after the fork epoch | R(e-1). The PTC of the fork epoch + 1 is computed at the fork, which agrees. |
| Proposer v2 after Fulu | R(e-1) on all five |
| Proposer v1 for the next epoch | R(e-1) on Prysm and Lodestar, the head on the others. Both are keyed correctly. |
| Proposer of slot 0 | Omitted by Teku and Nimbus, listed by Lodestar. Both are accepted. |
| PTC rows | A validator can occur repeatedly in one committee, but in only one slot of an epoch |
| Sync duties | Slot s uses the committee of s+1, except before the Altair fork. Exited validators stay in requests. |
| Pending and exited validators | Omitted from attester rows, with no error |
| Empty results | Prysm allocates its slices, so `data` is `[]` and never null |
| Lookups in which no ID is known | Empty on Prysm and Nimbus, not the whole registry |
| Duplicate IDs | 400 on Nimbus. The registry holds none. |
| Body limits | Nimbus 16 MiB and Lodestar 20 MiB, against batches of 4 MiB |
| `head_v2` | Members agree on all four that have it. Nimbus sends it only from Gloas, which the `head` topic covers. |
| `chain_reorg.depth` | From the new head on Teku, the larger distance on Prysm. Nimbus reports 1 for any reorg to an equal or lower slot, but also sends a head event. |
| `sync_distance` | 0 on a synced Teku, Lodestar and Nimbus. The clock check allows for that. |
| Spec keys, defaults, rounding | Equal to the mainnet configuration, and to the keys of Prysm and Nimbus |
| `execution_optimistic` in responses and events | Ignored. A revoked block changes the root, and the health check excludes an optimistic node. |

Not read: Grandine, and the HTTP libraries' own limits on Lighthouse and Prysm. Left: Teku's bounds check admits a lookup
index that equals the validator count, which probably fails the lookup until the chain has one more validator.

## Wrong guesses

- Nimbus's `ServerMaximumValidatorIds` (16,384) looked like a limit on batches. The `POST` lookup does not check it.
- Javalin's default body limit looked like another. Teku reads the body as a stream, not through the buffered accessor.
