# Checkpoints in the hosts' memory

## The problem

`train` must own the loop, and not even a plain Accelerate loop could be moved into it. Such jobs outlived a lost host only by reading a checkpoint from disk, and so saved rarely.
The aim was 10 s from a silent host to the new job's first step, with no read from disk, and the bits of a restart from the same checkpoint.

## The design

Only the chosen rows were built.

| Question | Options | Chosen, and why |
|---|---|---|
| What says which save is the folder's? | A record in memory, as `train` has; or a file in the folder | The file. Memory cannot know that the folder was removed, restored or written from other hosts, which is how `train` came by [TD4](bugs/TD4-an-old-snapshot-outranks-a-later-checkpoint.md). The index names pieces by their digests, so a foreign copy cannot be asked for. The price is that each save syncs two files and each load reads two. **So a load reads no tensor from disk, but it does read the metadata** |
| When does `dcp.save` return? | Once in memory, with a thread that writes the disk later; or when the caller says | The caller says, and the default is the disk. Frameworks delete older checkpoints as soon as a save returns. `dcp.async_save` is the thread |
| One folder, or one for each step? | | Either. Each save's files have their own names, so one folder is never half overwritten, which it can be with PyTorch's writer |
| What does the first rank tell the others by? | The plans' `storage_data`, as PyTorch's writer does; or calls of its own | The first draft used the plans. A planner that caches them gives back the last save's, which would have overwritten that save's files. That costs two more small collectives |
| Share `train`'s keeper? | | The directory, folders, pieces, placement and their lifetimes are shared. The keeper is not, since it needs Graywire's default group and a record in memory. Pieces go by `isend`, so Gloo works too |

## Figures

All are from a crowded machine of 32 cores, with the release build of `9fe4f9d0`'s native code. None is from an idle one, so the documents quote none.

`benchmarks/checkpoints/measure.py --count 3`, on 16 cores of its own: two hosts of two ranks on the loopback, with 256 MB a rank. The disk is virtual and local, and its loads come from the page cache. Medians, with the worst.

| Seconds | PyTorch's | `disk=False` | `disk=True` |
|---|--:|--:|--:|
| Save | 0.87 (0.90) | 1.14 (1.62) | 2.55 (2.91) |
| Load | 0.35 (0.39) | 0.84 (0.95) | |

From the silence to the end of the new job's load took 5.0 s, of which the load, with the lost copies made again, took 2.0. That is one run.

**So against a disk that takes 1.2 GB/s, memory is slower.** It gains only where the folder is slower than the hosts' network, as a file system that many hosts share usually is. That was not measured.

With small models, one run each, from the silence to the new job's first step:

| Accelerate | Trainer | Lightning | torchtitan |
|--:|--:|--:|--:|
| 5.4 s | 3.3 s | 2.8 s | 11.6 s |

torchtitan missed the aim. Its own modules were not preloaded, and the machine's load was 150.
On 16 cores of its own it then took 4.8 and 4.1 s with the same preload, and 3.2 and 2.9 s with its recipe's module preloaded, two runs each. So most of the miss was the load, and its imports are 1.4 s.

### Where a load's time goes

In a profile, over half of a running job's load went on freeing the pages of the save before last. They now stay for the next save to fill. With the benchmark above, on 16 cores of its own, one run of three each:

| Seconds | PyTorch's load, from the page cache | From memory | A new job's, with a host's copies made again |
|---|--:|--:|--:|
| Before | 0.14 (0.16) | 0.41 (0.43) | 1.02 |
| After | 0.16 (0.21) | 0.26 (0.26) | 0.99 |

**So it is still slower than the page cache.** It runs the same `torch.load`, and first digests both of the rank's copies. A new job's load waits for the new host, which spends about half of it on getting fresh pages of shared memory.
Keeping the mappings of the pieces that a rank takes over spares the other hosts two of three, and did not shorten that load. It lets their next save fill those pages again.

### Where a save's time goes

Processor time of one rank for 256 MB, from a profile. PyTorch's whole save took 0.3 to 0.4 s, and this one 0.8.

| | Seconds |
|---|--:|
| Sending and receiving the pieces | 0.30 |
| `torch.save`, which is mostly its CRC | 0.08 |
| Its copy into a buffer | 0.08. It was 0.17 with `BytesIO`, which has no huge pages |
| Two digests, and the copy into the host's memory | 0.08 |

The least would be one copy, two digests and the wire. The save also blocks for the wire, unless it is an `async_save`.

## Faults

`test_checkpoints.py` kills a host at a random line of a save or a load, lets old hosts return, damages pieces and the index, fills real file systems, and pauses a job's first rank before its commit while another job saves. `test_checkpoint_hosts.py` pauses, cuts and kills launchers.
Seven errors were planted, one at a time, and each failed its test: the last save given up early, one copy taken for two, an index believed beside any `.metadata`, no check for another job's save, no new copies after a loss, another folder's only copy given up, and one name for all saves' files.

## What is left

- [Someone else's attempt](checks.md#checkpoints-in-memory) found five bugs. Nothing has run on a GPU, on NFS, on a PyTorch before 2.16, or with Trainer under FSDP.
- Saves exclude each other [by their drafts](bugs/CM1-a-paused-commit-destroys-a-later-save.md), which needs a listing to show what another host has just made. PyTorch's own writer has no drafts, so it must not save to the folder at the same time.
- Launchers [keep the hosts that have a save's last copies](bugs/CM6-two-drains-lose-a-save.md) within a run, but not when a named run starts again.
- torchtitan's saves all go to disk, and its recipe replaces a name in one of its modules. Trainer's class overrides three private methods.
