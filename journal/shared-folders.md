# A checkpoint's folder on NFS, and memory under a limit

A tester booted real NFS and real control groups, and the first save failed under both. Two other finds erased a user's only checkpoint. Three rules came of that.

## A file is removed only on proof

A save used to remove every data file that `.metadata` did not name. That is right only while `.metadata` is there and is seen (MS4, XS9).

| Option | Why not |
|---|---|
| Raise if there is an index, and neither `.metadata` nor any draft | A killed job leaves a draft, and `mv *` takes it along. It also misses `mv backup/* latest/`, where the old `.metadata` stays |
| One marker for a folder whose first save has not ended | A paused save could make it again after another has taken effect |
| **A note for each save whose files may go** | Chosen |

A save already fenced earlier ones by removing their drafts. It now renames the draft to `graywire.SAVE.void`, which fences and proves in one step. Before it replaces a checkpoint it makes `graywire.SAVE.old`.
A folder with no `.metadata` is empty only if drafts and void notes explain all its files. The index's format is unchanged.

The price is that files with no proof stay: those that a restore has left unused, those of a rank that was killed while it wrote after its note had gone, and those that an earlier release left with no draft.
A save still replaces a checkpoint that its job has never loaded, as PyTorch's does, unless the job was told that there was none.

## A path is believed only after the server has been asked

| Option | Why not |
|---|---|
| Ask for `lookupcache=positive` | The default must work, and that option leaves renamed folders and sizes cached |
| Open the parent and the folder | It needs the right to read each, does nothing under `nocto`, and misses links and the directories further up |
| **`statx` with `AT_STATX_FORCE_SYNC` on each part of the path** | Chosen. It is `current` in `checkpoint/_paths.py` |

For two saves at once (KB7), a lock by `link` or `O_EXCL` was considered and not built. A lock must be broken when its holder is paused, and breaking it is the same race again. The drafts need only that a listing
after one's own create comes from the server, which Linux's client ensures.

A tester proposed that the first rank's path name the copies (XS7). Then they would be lost when another host became the first, so each host uses its own.

## Room is the least of all limits

The first fix took each control group's limit less a tenth, and the tester's script still had a rank killed. The guess that only the copies take memory was wrong: a send is copied. With 200 MiB of sends
open, the sender grew by 122 MiB and the receiver by 21 MiB. Messages now count in full at both ends. Halving the room would have been simpler, but would refuse runs of replicas, which send nothing.

A step's own peak is not known, so a job that later grows by more than the margin can still be killed. A load of a save that is only in memory takes the memory that it needs, whatever the limit.

## Costs

On tmpfs, with a path of five parts, the first rank's work on the folder for one save went from 0.30 ms to 0.85 ms, as medians of 300. Reading the limits takes 0.2 to 0.4 ms, twice for each save or snapshot.
On NFS each look adds a round trip for each part of the path. That was not timed on a real network.

## The guest

`python/tests/test_guest.py` boots User-mode Linux once, and takes about 80 s of one core. Its clients cache for ten minutes, so no trial passes because a cache has expired. In one of three runs with
delegations on, two trials each stood for about 90 s, which is the server's lease. The cause was not proved. The guest now gives no delegations.

Not tried: NFS 3, Lustre, FUSE stores, control groups of version 1 at their limit, and a loss of power at the disk.
