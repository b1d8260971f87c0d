# Open: wrong clocks that fire early, late or twice

A model reviewed each known issue of the clock. In each row the node has the same inputs in both situations, so what prevents the first
one's firing also applies to the second.

| Name | First situation | Second situation | Not firing would cost |
|-|-|-|-|
| `fast-clock-at-reboot-in-outage` | A reboot in an outage, with a fast clock | A longer downtime, with a right clock | Every duty of a node that meets all assumptions, until an upstream answers. The first fires early, and twice only if a handover or a history loss follows. |
| `small-clock-error-is-accepted` | An error of up to 1.5 s, beside upstreams that are 500 ms off the same way | A clock and upstreams at opposite ends of `max-drift` | Every duty of such a node, for good |
| The same, and `standby-with-a-wrong-clock` | A boot with a clock that is 5 s fast | A right clock, beside upstreams that are 5 s slow or a proxy that caches `Date` | Every duty after a reboot, until those are repaired. See the first attempt. |
| `standby-with-a-wrong-clock` | A slow clock that the upstreams share, and no stored commit | An earlier start, with right clocks | Every duty after any history loss, for good: no wait bounds the error |
| `upstreams-keep-a-large-clock-error` | A correction of over 8 s that the upstreams lack | A wrong forward step | Every duty until that step is undone, which the kept clock exists to prevent. The first was already firing late before its correction, with no evidence of it. |
| `upstreams-share-a-wrong-step` | A wrong backward step that the upstream shares, by less than its heads' least age plus 1.5 s | A right correction of both | Every duty that the span of both clocks excludes, for good, although all clocks are right |

In `reboot-after-empty-epochs`, `slow-upstream-after-reboot` and [`machine-pause-moves-a-fence`](machine-pause-revives-fence.md), safety already
wins. The first has the inputs of a clock that is epochs fast on the host and its upstream, and the cursor that it would move never returns.

## Attempts

Both were built and run against the clock's tests and the 25 plans with clock faults. Neither has had a tester, so neither is in the product.

1. **A `Date` that is behind objects to a provisional clock, even beside a current head.** Both plans of a fast standby pass, as do the other
   23 and the test of a reboot that is a slot fast. But a right clock stays unused after a reboot beside one upstream that is 1.2 s slow, or a cached
   `Date`, with no exit but their repair. Three tests require that it fires. Safety can win here at that price. A narrower rule would ignore a `Date`
   on which the upstream's own head is early, and span both clocks instead of rejecting one. Long seeds 1004908 and 2000833 repeat duties
   with this attempt too: in the first, one of two `Date` headers shares the error of 48 s, and in the second, the only upstream sends none.
2. **An upstream does not support a wall clock on which any of its earlier heads was early.** The test of `upstreams-share-a-wrong-step` passes, and no
   other result gets worse. So its step of 60 s can be told from a correction, contrary to an earlier claim. The rule lacks an exit for an
   upstream that has announced blocks by a fast clock and is corrected together with this host.

Safety could also win in `upstreams-keep-a-large-clock-error`, at the price in the table. That was not built.
