# dutyd inside Charon's simulated network

**Question.** Is the public API enough to replace an existing client's scheduler, without emulating a beacon node over HTTP?

**Method.** In a copy of Charon v1.11.5 outside this repository, built with Go 1.27.3, a type of 127 lines replaced `core/scheduler`.
Charon's tests were not changed, and none of that code is kept here.

- Duties and `GetDutyDefinition` came from `DutyStore` of `examples/host`, and slots from a second subscription.
- The upstream was Charon's own client behind `adapters/eth2client`. Charon's fork of go-eth2-client is older than the adapter's
  version, so the copy had no proposer v2, PTC or `head_v2`. That client has no events, headers or finality either.
- `MaxDrift` was 50 ms, because the slots last 1 s. An epoch has one slot.
- Charon's mock is not a chain: it has no current head, and its dependent roots are zero. With the adapter alone, dutyd did not accept the
  clock and fired nothing in 30 s. A wrapper of 54 lines around `upstream.Client` therefore derived a head and roots from the time.
- Builder registrations and the early fetch were left out. The tests cover neither.

**Result.** `TestSimnetDuties` has three cases, each with three nodes. The two builds ran alternately, five times each, and all passed.

| Case | Charon's scheduler | dutyd |
|-|-|-|
| Attester, with aggregation | 5.1 to 15.9 s | 4.0 to 7.1 s |
| Proposer | 2.4 to 3.5 s | 2.4 to 3.5 s |
| Sync committee, with contribution | 4.5 to 20.6 s | 4.1 to 23.6 s |

The times compare nothing: a case runs until the validator happens to be selected as an aggregator.

A case disables the other duties by returning no rows. dutyd takes a slot without a proposer, or an active validator without an
attestation, for an incomplete response, so it reported those types as unresolved and itself as not ready. The enabled types fired regardless.
