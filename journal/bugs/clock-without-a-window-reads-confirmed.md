# A clock without a window read as confirmed, and `dutyd quorum` waited for it

- **Found by** a model tester of [the slot events beside slow upstreams](slow-upstream-stops-slot-events.md), on the real programs.
- **Symptom:** One of four operators starts with a new store and a clock that is 24 s fast. After 27 s, `clock.confirmed` and `dutyd_clock_confirmed` are true although nothing can fire. `dutyd quorum` takes 15 s instead of under 0.1 s.
- **Cause:** That fix let a confirmed reading lack a window, and the status copied the flag. The command reads the events of each node with a confirmed clock, and this node's are up to two slots late.
- **Fix:** The status calls a clock confirmed only if it has a window, as before that fix.
- **Cost:** None. Slot events continue.
- **Test:** `TestStatusHasNoConfirmedClockWhileOnlySlotsAreDelivered` in `internal/clock`.
