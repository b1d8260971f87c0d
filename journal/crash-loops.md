# Starts that fail, and crash loops

## Problem

One seed never finished at 1,000 slots. Its operator restarted beside upstreams of another chain, exited, and was started again twice a
second. Each start left files, and the search for unused ones compared every file with every name that it kept.

## What grew, and the remedy for each

A test ends 20 starts in a row at the same file system call, for each call of a start. It found the third row, which reading had not.

| Left by each start | Why it stayed | Remedy |
|-|-|-|
| A validator list | Until its first commit a process kept every file of the directory, in case the last frame was unsynced | It keeps the files that the newest log names, and deletes the others before it writes |
| A log without records | Only the maintenance of each slot deleted it, which such a process never reaches | `Open` deletes it, but for the checkpoint's, the marker's and one with invalid bytes |
| A log with the last outcomes | The outcomes file was never emptied, so each first commit repeated it | Outcomes that the checkpoint's frame holds are dropped, and then the file |
| A checkpoint that lists all segments | Segments with records last for the retention, so the space was quadratic: the third 266 starts added 4.5 MB, the second 2.9 | It lists 256, and a start follows the chain. A loop that fires costs about 12 KB per start until the retention ends. |

## The exit itself

Release 0.1.0 exited because it had nothing to fire. With stored sets, upstreams of another chain are an outage like any other, so the process
now runs and reports them. It exits only without a stored spec. The seed then takes 1.4 s.

The reverse case bound a new store for good to a wrong slot length that a majority had reported once. The first remedy, to confirm a chain only while a
clock is in use, passed one plan and failed the next: an unaccepted clock is in use for some milliseconds, until a head proves early. A chain
is now confirmed only while its head is at most 7 slots old by its own slot length.
