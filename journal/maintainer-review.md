# A new maintainer's first change

**Problem.** Can somebody who has read only `docs/architecture.md` and the code change the upstream handling safely? A model
that had written none of dutyd tried it at `373221a`. The judgements below are model-labelled. It is one trial of one feature.

## The feature

Read each upstream's spec again when an epoch starts, so that an upgrade behind a proxy that keeps the stream open is noticed.
It took five lines in `advanceEpoch`, which call `identity.RequestSpec`, and a script of six lines that failed before them. It was not kept.

| Version | Scripts in `internal/core` | `internal/sim/deterministic` |
|-|-|-|
| As intended | Pass | **Fail.** The second upstream gets 4.90 requests per process and epoch (limit 4), and a fleet's peak is 569 requests per second (limit 512). |
| Planted: also at the first epoch | 1 fails: a start reads each spec twice | Not run |
| Planted: also ends the upstream's leases | 2 fail: queries are unresolved before each epoch | Not run |

The intended version had a mistake of its own: every process of a fleet sends the request at the same instant. Only the
simulation showed that. No `CheckInvariants` failed in the scripts of any version. The invariants state safety, and these mistakes cost requests and availability.

## What the page gave

The package table led to `identity`, and "each step lists what is missing" explained why one timestamp suffices: retries,
backoff and cancellation needed no code. `internal/core/testdata/README.md` was enough to write the test.

## What was surprising

- The machine's epoch follows the clock's `latest`, so it starts `max-drift` before the epoch does.
- A periodic request needs a random phase and has a budget per upstream. The page gives neither as a rule.
- `go test ./internal/core` is not enough after a change of the requests.
- `Machine.spec`, `views` and `votes` come into existence at different times, and each use must know which of them it can assume.
- State that is indexed by upstream must be reset in `replaceUpstreams`, and state of a chain in `replaceChain`. No invariant
  checks that, and neither the scripts nor the seeds replaced the upstreams.

The last point had already caused a defect. The finality retries kept the old list's length, so a reload with fewer upstreams
panicked while the epoch was not locked, and one with more did not ask them until the next epoch. The scripts now have the
command `upstreams`, and `finality_is_requested_from_the_new_upstreams_after_a_replacement` covers both cases.

**Verdict.** The change was safe with the scripts and the simulation together, and not with the page and the scripts alone.

## Size

A review of `internal/core` and `internal/clock` found no unreachable function and no copied block. Removing an interface, a second
deadline helper, two head accessors and a second application of the duty offsets saved about 45 of 7,600 lines. The simulation's
traces of 16 seeds were byte-identical before and after. The review found no larger saving that keeps every rule.
