# Style review

A model that had written none of the code compared it with the conventions of etcd's raft, Charon, Vouch and SSV, before the final
measurements of 0.2.0. The counts are of `ed986b8`, before the review's changes.

## Method

1. Read the production packages, `bench` and the examples: about 350 files and 1.2 MB, without the simulators and the experiments.
2. Check each against ten rules: searchable names, verb-noun functions, comments with the scenario and the fields, no metaphors, pure
   predicates, named states, short conditions, errors that are logged or returned but not both, one job per file, each piece of logic once.
3. Count with `go/ast`. A condition's terms are the operands of nested `&&` and `||`. Booleans are struct fields. Constants are
   package-level and exclude `iota` values. On 0.1.0 the counter reproduces an earlier review's 178 methods and 40 conditions. It finds
   38 booleans and 52 constants where that review, which left out some, found 35 and 49.
4. Run a detector of repeated runs of six lines, and read every eighth of the 697 test names and all that have at most two words.

## The core beside raft

The figures for raft, and the predicates and tests of 0.1.0, are those of the earlier review.

| Point | raft | 0.1.0 | `ed986b8` |
|-|-|-|-|
| Files and lines | | 32 and 3,825, in one package | 44 and 5,870, in eight packages |
| Methods of the largest types | 43 | `Machine` 178 | `Firer` 84, `Machine` 72, `Views` 35 |
| Files that assign a `retryAt` | | 11 | 4, in two packages |
| The vote | A pure function | Also arms a timer and checks the chain | A pure function with five named results |
| Boolean fields | | 38 | 51, beside 11 enumerations |
| Invariants | 55 checks | None | One per stateful package (6), checked after each simulated step |
| Conditions of four or more terms | 4 | 40 | 35 |
| Predicates with a side effect | 0 | 17 | 2 |
| Constants | 15 | 52 | 38, of which 35 are tuning values or limits |
| Tests that use private fields | 0 | 44 of 109 | 0: scripts, and 8 tests of `dispatch` from outside its package |
| State changes in an `if` that tests something else | | 5 | 28 |

Ownership, the vote, the invariants and the tests now follow raft. Size, booleans and long conditions do not: the core has grown by half,
and `Firer` has taken the role of the object with too many methods.

## Findings

| Kind | Count in all reviewed code | Example |
|-|-|-|
| A state change in an `if` that tests something else | 95 | `if f.publishRecords(); f.canPublishNewEvent()` reads as one test, and publishes events |
| Conditions of four or more terms | 66 | Six terms decide whether an upstream's last failure is recorded |
| One statement that assigns four or more fields | 17 | A stream's reconnect, which has no method named for the state |
| Predicates with a side effect | | `isHeadEarly` gives the head to the clock. `isReached` sets the next wake-up inside an `&&` chain, as the 17 of 0.1.0 did. The filter of `pruneSegments` advances `prunedBefore`. |
| Names that a search does not find | | `Standing`, `datedAt`, `markBarred`, `rivalColumn`, `isAbandoned`; `checkpoint` for a request's progress, beside Ethereum's and the store's |
| Comments with only a conclusion | | "One connection leads to one node." "A slew of a doubtful clock is no new step." |
| Logged and returned | 1 | A failed reload |
| Repeated logic | 3 | The start of an epoch, composed in eight lines; exit-on-error helpers in five programs; one HTTP test fixture in two modules |

The detector listed 157 pairs. Nearly all are import blocks, or structs and tables of the same shape. The search for a diary, or for
references to planning documents, found none. Test names state a behaviour, except about 30 table tests that are named after their subject.

Reading also found five faults:

- `New` kept the caller's `BeaconNodes` and `BeaconHeaders`. After an edit in place, `SetBeaconNodes` compared them with themselves and did nothing.
- The client's `QueryClusterDuties` sent an empty cluster ID and got 400, where the library selects all validators.
- `dutyd quorum --auth-token-files ~/a,~/b` did not expand `~`, which a shell does only for the first path.
- `examples/operator` stopped at `ErrStoreRead`, which does not end a subscription.
- JSON without an index or a key, such as `{"public_key": ...}`, decoded to validator 0.

## An unset key

`duty.Validator{}` names validator 0, so a key that fails to load schedules another staker's duties.

| Option | Result |
|-|-|
| Refuse the zero value in every list | Breaks `examples/operator` of 0.1.0, whose default list is `{Index: 0}` to `{Index: 3}`. `{Index: 0}` and `{}` are one value, so no check can separate them. |
| Make `Index` a pointer, or add a flag | The first stops programs from compiling. The second rejects the same example at run time. |
| Refuse it beside any key | Breaks a list with indices 0 and 1 and a key, which a validator file can produce too |
| Refuse it if the list has other elements and none has an index; refuse JSON that names no validator | Chosen. It covers one failed key among keys, and a list in which all failed. |

The zero value is still validator 0 if it is alone, if it is beside other indices, and in the result of `LoadValidators`, through which the
daemon passes files that name `0` explicitly.

## Left as it is

- Released names without a verb (`SlotStart`, `EpochOf`, `Offset`) stay, and `EpochStart` follows them.
- `settings` recognizes a YAML alias error by its text, because the library has no type for it and its message would quote a secret.
- `exchange.Event` repeats the fields of `upstream.Event`, because that package imports `net/http` and the state machine must not.
