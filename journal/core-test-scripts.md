# Scripts for the state machine

## Problem

The state machine of 0.1.0 had 109 tests, and 44 of them read or wrote its private fields. The rewrite removed those fields, so all 109 were deleted. Seeds do not replace them: the plans for a response that shows a silent reorg, for two reorgs during a probe and for a frozen upstream that catches up pass on the old machine too, because they cannot order single responses.

## Options

| Option | Outcome |
|-|-|
| Port the Go fixture | It would read the new fields, and be lost with them. |
| `cockroachdb/datadriven`, as in etcd's raft | Not used. It compares a transcript and rewrites it from the output, so a changed hedge delay changes every file, and a wrong answer is recorded like a right one. |
| `testscript` | Not used. It brings a process and file model that nothing here needs; the parser that it would save has 20 lines. |
| **Scripts with explicit expectations** | Chosen. [The format](../internal/core/testdata/README.md). |

The scripted nodes serve a block tree, so a header, an event and a duty response agree unless a script says otherwise. Each branch has its own proposer, which detects rows that are served under another branch's root in every script. The host wakes the machine only at its deadlines. Each script runs with four seeds.

## The old tests

A model that had not written the new machine judged each one: 80 are kept, 10 are kept with a changed input, time or assertion, and 19 are replaced.

| Replaced because | Count | Promise that is tested instead |
|-|-|-|
| Fitted constants of the overload, retry and identity rules | 8 | Hedges follow the latency and have a budget; `Retry-After`; a recovery is noticed within 3 s |
| The freeze, tie and propagation rules are now the vote's | 8 | A stalled view loses only a tie; 8 slots of lag; disputes. One of the old tests required a dense fork to beat a sparse majority. |
| A head event outranked a later probe, or a health response | 2 | Evidence counts in the order of sending |
| A unit test of a deleted function | 1 | A suspend does not extend a fence |

Five of the changed tests announced a reorg by a lone head event. A later probe now overrides such an event, so they also send its `chain_reorg`.

## What the scripts found

The new machine passed its seeds, and 16 scripts failed on it.

| Input | Result |
|-|-|
| A start with one upstream on a fork, one canonical and one pending | The fork's sync committee was used for two epochs |
| Two one-index requests of one probe on different sides of a reorg | The orphaned R(e) was paired with the new R(e-1), and served |
| Two of three upstreams send `chain_reorg`, and their probes are slow | The third verified the old root 50 ms later |
| A `chain_reorg` before the view holds a root, with lagging endpoints | The old head was verified |
| A sync committee in flight across a pause, or while its upstream served another chain | A later proof admitted it |
| The only upstream is optimistic at a start | Probes repeated without a delay |
| An early head of another branch | The leases stayed |
| A header of the block that a `chain_reorg` had named | The proposal waited for a one-index request |
| A reorg that empties the previous epoch | Proposers were taken for a prediction for 1 s |
| A start without stored sets | Each set was requested twice |
| A majority without a block in a whole epoch, beside a dense fork | The fork wins in the next epoch |

All but the last are fixed. That one is a known limit and has no script: the vote holds two boundaries, and the majority's last final root is older than both. To reproduce it: `init 3`, `head 0,1,2 a340`, `import 385 2:b`; the attestations of slot 384 fire under `b351`.

About half of the first failures were wrong expectations. Most forgot that a reorg inside a slot gives the new branch's proposer a firing of that slot too.

## Disabling rules

Each condition of the machine and of its subpackages but `firing`, and each operand of one, was made constant in turn, by a generated overlay that one binary switches at run time. The first scripts, one per rule, detected 494 of 885. Three scripts passed with their rule disabled, because a second mechanism gave an answer that they allowed; they now check the reason, or what fires. With scripts for the sub-rules, the queries and the status, the 245 scripts and the tests of `dispatch` detect 616 of 926, and each of 33 defects that disable one named evidence or vote rule. The other 310 were not all examined. Those that were are nil checks, terms that a neighbouring term implies, status details, and guards for orders of responses that no script produces; the simulations and the library's tests were not run against them.

`TestSimulationScriptsDetectConstantConditions` in `test/mutation` now does this in CI, for one in 32 mutants, chosen by a hash of the condition. It omits `firing` and `dispatch`. The scripts detected 122 of those 168 (73%), in 20 minutes of processor time, and CI requires 68%. One survivor then got a script. The other 45 were not examined, so the gap is measured, not closed.
