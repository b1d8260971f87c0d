# Open: wrong clocks that fire early, late or twice

This describes release 0.3.0. [The wall clock](../wall-clock.md) has what changed since.

A model reviewed each known issue of the clock. In each row the node has the same inputs in both situations, so what prevents the first
one's firing also applies to the second.

| Name | First situation | Second situation | Not firing would cost |
|-|-|-|-|
| `fast-clock-at-reboot-in-outage` | A reboot in an outage, with a fast clock | A longer downtime, with a right clock | Every duty of a node that meets all assumptions, until an upstream answers. The first fires early, and twice only if a handover or a history loss follows. |
| `small-clock-error-is-accepted` | An error of up to 1.5 s, beside upstreams that are 500 ms off the same way | A clock and upstreams at opposite ends of `max-drift` | Every duty of such a node, for good |
| The same, and `standby-with-a-wrong-clock` | A boot with a fast clock, beside upstreams without `Date` headers (long seed 2000833) or half of which share the error | A right clock, beside a lagging upstream, empty slots or one slow upstream of two | Every duty of a node with a right clock and at most one faulty upstream |
| `standby-with-a-wrong-clock` | A slow clock that the upstreams share, and no stored commit | An earlier start, with right clocks | Every duty after any history loss, for good: no wait bounds the error |
| `upstreams-keep-a-large-clock-error` | A correction of over 8 s that the upstreams lack | A wrong forward step | Every duty until that step is undone, which the kept clock exists to prevent. The first was already firing late before its correction, with no evidence of it. |
| `upstreams-share-a-wrong-step` | A wrong backward step that the upstream shares, by less than its heads' least age plus 1.5 s, or before this process has seen two timely heads | A right correction of both | Every duty that the span of both clocks excludes, for good, although all clocks are right |

In `reboot-after-empty-epochs`, `slow-upstream-after-reboot` and [`machine-pause-moves-a-fence`](machine-pause-revives-fence.md), safety already
wins. The first has the inputs of a clock that is epochs fast on the host and its upstream, and the cursor that it would move never returns.

## Attempts

A model built the safe choice for `upstreams-keep-a-large-clock-error`: no `Date` refutes a wall clock that is far ahead. The expected failure's test
passed. Ten other tests of the clock failed, among them `TestIntervalContainsTrueTimeAcrossLargeSteps`, because any wrong forward step then stops all
slots and duties until it is undone, although every upstream keeps delivering blocks on the kept clock. It was not kept. A
[narrower rule](confirmed-correction-fires-late.md) was.

For long seed 1004908, in which one `Date` of two shares an error of 48 s, a tie rejected a boot's clock if the objector was synced by its own `Date`. That ended the
repeat. But a model tester showed that one slow upstream then silenced a right clock in empty slots, and that a hung one cost a slot. It was undone.

[Keeping the span to the `Date` headers](interruption-ends-the-span-of-a-fast-clock.md) across a restart, a step and a slew ended other repeats, but not those of 1004908 and 2000833:
in neither are most headers behind the clock. `TestSlowSecondUpstreamDoesNotRejectARightClockInEmptySlots` has the second situation of the first. That of the second is
any start in empty slots beside an upstream without `Date` headers.
