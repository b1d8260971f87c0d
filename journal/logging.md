# Logs that neither flood nor block

## Problem

An outage repeats the same fault in every slot, and a flapping disk or upstream changes state many times a second. The log
must still end with the node's true state. A stderr that nobody reads must delay neither duties nor the exit.

## What was tried

1. **One token bucket per condition**, logging whenever the condition's text differed from the last logged text. The first
   real start disproved it. The not-ready reasons changed six times in 160 ms, which logged six warnings, emptied the
   bucket, and suppressed the `ready` line.
2. **The same bucket with three more rules** (chosen). Not being ready is logged only after 2 s. Reasons are compared by
   category, so a new epoch number is not a change. The end of a logged problem needs no token, which at most doubles the
   rate. A normal start logs one readiness line. In the tests, a 64-minute outage logs 4 transitions, and 2,000 changes of
   the store's state log 8.

The epoch summary first used a slot event's status to merge the epochs of a node that catches up. That was wrong: a slot's
status exists only at delivery, and a real run logged an empty key. Summaries are now merged by a limit of one per second,
so catching up on 100 epochs logs 2 lines.

The daemon writes logs through a queue of 1,024 lines, and waits at most 20 ms for it at exit. It also ignores SIGPIPE,
because Go ends a process whose stderr pipe has lost its reader. The cost: a crash can lose the lines that are still queued.
The store, not the log, is the record of what fired.
