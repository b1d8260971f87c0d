# The rollback marker

## Problem

A backup of the data directory passes every checksum, and a node that trusts it can fire a second attestation in an epoch. Nothing
inside the directory can tell, so the evidence is a file outside it, written between the sync and the publish.

## What the marker holds

| Option | Result |
|-|-|
| Store ID and position | Wrong. Restore backup A, run, then restore the later backup B: B is longer than the marker says, and lacks what fired after A. With the check reduced to this, the diverged-backup test and the random crash test fail. |
| A hash chain over all commits | Not built. It adds nothing over the next option, because only one process ever writes a log. |
| Position plus the log's random ID | Ships. Two stores that contain the same (log ID, offset) have the same history up to it. |

## No sync

A second sync would double a commit (bbolt's two cost 1.3 to 1.7 ms against 0.7 to 0.8), and would not help: a restored host brings
back a matching marker. The page cache outlives a killed process, and the boot ID says when it did not. The marker and the frame's
encoding together cost 0.1 ms ([store-engine.md](store-engine.md)). A commit whose marker cannot be written fails.

So by default a reboot costs the rest of one epoch's attestations. `--trust-store` removes that cost and the protection against a
restored host with it, which is why it is off. A marker that survived from an earlier boot is still a lower bound, and a store behind
it is a loss with that flag too.

## Cases that needed more than the comparison

- **Loss, crash, reboot, `--trust-store`.** After a wipe the new store is intact and has no marker. Each checkpoint therefore carries
  a "needs a fence" flag until a global fence is durable.
- **Records before the fence.** The marker does not move until then, so the old store could be put back and count as complete. The
  store refuses such a commit.
- **A backup copied over newer files.** The newest segment reaches the marker and an earlier one is stale. Checkpoints hold each earlier
  log's ID and length, and recovery checks those that it needs. A later global fence ends that check, or each restart would fence again.
- **Torn or corrupt?** An invalid last frame can be either. A marker from this boot decides. Without one it counts as corrupt, so a
  power loss during a commit fences also with `--trust-store`.
- **An unsynced last frame.** The first version required every readable frame to stay readable if there was no marker. 100 crash seeds
  passed; of 3,000, 48 reported corruption after a later power loss removed a frame that had never been synced. That costs only a
  fence, but exempting the frame would be unsafe, since it may have been published. Syncing the old file proves nothing after a failed
  sync. A trusted start now copies those records into its own first commit, and all 3,000 seeds pass: 69,000 failed commits and 98,000
  starts, of which 25,000 reported a loss.
- **Two paths to one directory.** With a marker per spelling, a stale one could vouch for a backup. The key is the resolved path.

## Validators added across a restart

At first only a reload fenced its additions. Three independent checks then found three ways around that: a reload on a full
disk, a reload before any upstream had answered, and a crash between editing the list and reloading it. Each was followed by a
restart, and the last fired 101 attestations in the same epoch.

The first fix made a reload wait for its fence and fail after 3 s. It left the third way open, and the operator's edited file
still reached the next start. It was replaced by a record of the list beside the marker, written only when no fence is unsaved.
A start fences whatever the record lacks, which closes all three, and a reload no longer depends on the disk. The runtime
directory suffices, because losing it fences every validator anyway.

## Validators removed, then added across a restart

Holding back the whole list record while a fence was unsaved also held back removals, and a failed write was only logged. A full or
stalled disk is the usual reason to move validators away, so they stayed in the record, returned unfenced and attested twice. The
record now has one invariant: a validator enters after its fence is durable, and leaves before it leaves the list.

| If the removal cannot be written | Result |
|-|-|
| Retry in the background | Wrong: the reload has returned, and a crash loses the removal. |
| Fail the reload | Safe, but validators could not leave a full disk. Kept as the last resort. |
| Delete the record | Wrong: a missing record fences nobody, which a first start needs. |
| Delete the marker | The next commit or maintenance writes it again, and `--trust-store` ignores its absence. |
| Truncate the record | Ships. It needs no free space, and an empty record already fences everybody. It costs a fence only if the process restarts before a write succeeds. |

The first version of the fix wrote the record only after a new snapshot. The new test showed that a start with removals, no
additions and no upstream produces none, so the recorder now also runs once after the first input.

## A symbolic link that returns to an older copy

Keying by the resolved path alone gave each target of a link its own marker, and the stale one vouched for the old copy.

| Option | Result |
|-|-|
| Key by the configured path only | Brings back the stale marker of another spelling, and fences an upgrade. |
| Key by the store ID | Misses a link that pointed to an empty directory in between, which has another ID. |
| Record the link's last target | Needs its own rule for when to write it, and for a directory that becomes a link and back. |
| A marker under each of the two paths | Ships. Either can prove a loss, and only that of the resolved path proves completeness, so an earlier release's runtime directory needs no fence. It adds one unsynced 68-byte write per commit, only if the paths differ. |

No marker can see a move back to an old host, or to another `--data-dir` path. That is a step in the operations manual.

## Cancelling a start with many added validators

SIGTERM just after a start with 400,000 new public keys took 180 to 660 ms. Abandoning the work on a goroutine would have left it
running after `Run`, so each cause was removed. The test signals 0, 20 and 150 ms after the port opens, on four shared, busy cores.

| Step | Worst exit per run |
|-|-|
| Build the fence in a cancellable loop, without sorting or growing a slice | 138 to 261 ms. The guess that this was the only cause was wrong. |
| Preallocate and cancel the copy of unconfirmed validators while the lookup cache loads | 10 of 12 runs at 104 to 125 ms: the start now reached the commit of its 19 MB fence. |
| Allocate that frame once | 10 of 12 runs at 101 to 188 ms, mostly inside `pwritev` |
| A global fence, which stores no names, if every validator is added | 12 of 12 runs under 100 ms |

A list that keeps some validators still writes 48 bytes per added key. With 2,000,000 keys and no commit, `Run` returned within 33 ms, and
the kernel took another 50 to 187 ms to end the process.

## An attestation that a reorg moves out of a downtime

A primary that returned with its marker fenced only the duties that were due. If a standby had attested in slot 3, and a reorg then moved
that attestation to slot 7, the primary attested again. The checker exempted it.

| Option | Result |
|-|-|
| The fence's epoch part after every downtime of over two slots | Closes the hole, but costs required attestations after each slow restart without a lock |
| Compare each batch with the other sets in memory | The schedule keeps two sets per epoch, so a third root or a restart after it forgets the first |
| Store the downtime's validators at every such start | An index list per start, although almost none meets a reorg |
| **Store them once a known set of the epoch is not in use** | Chosen. It is an ordinary fence that names validators, so the commit of the first record under the new root carries it. |

The downtime's fence got a first slot. Without it, a reorg from before the stop would cost most of the epoch. With the exemption removed,
two written plans have 14 repeated attestations on the old code and none on the new. The rule cost attestations in about 4% of 600 seeds,
mostly one or two; the checker counts them as `moved_from_downtime`. One of the 600 still repeats: the standby fired under a root that came
and went while the primary was down (`standby_attests_under_a_root_that_the_primary_never_sees`). Only a shared record could prevent that.
