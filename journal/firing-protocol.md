# Save, then deliver, and the fence of added validators

## Problem

A second attestation in one epoch is slashable, while the other three operators cover a missed one. A process can stop
between any two of its steps, and a sync can finish at any later time.

## Order of saving and delivering

The order was a requirement. The alternatives were not built; each has a counterexample.

| Option | Result |
|-|-|
| Deliver, then save | A crash between the two fires the duty again after the restart. |
| Save ahead of the due time | Takes the sync off the [firing path](firing-path.md), but a record no longer means that the duty was due. After a crash, an attestation that a reorg has moved is barred although it never fired. |
| Save at the due time, then deliver | A slow sync delivers after the slot, or after a reorg. |
| The same, with the clock and the root checked again after the sync | Ships. A late record is void. The outcome is not synced, so a crash can leave it `unconfirmed`. |

## Added validators

A validator that a reload adds may have attested on another node, so it gets the fence of a [history loss](rollback-marker.md).

| Version | Result |
|-|-|
| Use the new list at once, and save the fence with the next commit | Wrong. A black-box test reloaded on a full disk, killed the node and freed the disk. The added validators attested in the same epoch. |
| Wait until the fence is durable, and fail the reload after 3 s | Still wrong before the first upstream had answered: that reload succeeded without saving a fence. |
| Wait in that state too | Ships. |

The list that a process starts with is not compared with the previous process's. With 1,000 validators appended to the file and
SIGKILL before the reload, 101 of them attested in the first three slots after the restart.
