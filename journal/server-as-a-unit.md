# A server of eight ranks as one unit

## The problem

On two servers of eight ranks and eight NICs, `7b8df9d9` at best tied Open MPI, and [a job ran at one of two speeds](racing-servers.md).
A throw-away data path ran at 2.2 to 3.6 times Open MPI's speed. It sums cells of 128 KiB on a fixed schedule, with single-writer counters in
shared memory, reads inputs where they lie, and keeps the result once for each server. It has no failover, probes or congestion control.

Given the product's own passes over the bytes, it took 239 ms where the product took 378 to 430. The difference was put down to the product's task, loan,
descriptor and acknowledgement for each piece. That was an inference, and the plan was to replace them all by a fixed schedule.

## Where the time went

[`server-as-a-unit-timing.patch`](server-as-a-unit-timing.patch), for `deb16e4f`, times each phase and has a switch for each option. Unless they say otherwise, figures are of the
Rust library, `bf16`, 2 x 8 at MTU 9,000, on 32 idle cores of an EPYC with no AVX-512. Results were not checked in these runs. The throw-away needs AVX-512, and so could not run beside them.

| A rank's ms in a call of 128 MiB, as medians of three jobs | One thread, before | One thread, mended | Two threads, mended |
|---|--:|--:|--:|
| Staging | 16 | 19 | 29 |
| Partial sums | 32 | 14 | 21 |
| Final sums | 21 | 22 | 31 |
| Copying the result out | 31 | 33 | 53 |
| Receiving | 17 | 17 | 21 |
| Sending, with the probes | 36 | 24 | 29 |
| Tasks, routing and votes | 23 | 14 | 20 |
| Rings and loans | 12 | 6 | 9 |
| Processor time, with polling | 261 | 174 | 246 |
| **The call** | **301** | **186** | **134** |

**The inference was mostly wrong.** All the machinery for pieces is 20 ms of 174. The larger loss was that the product took its own work for a slow link, in two ways.

1. **A frame was dated by the start of its turn.** It leaves at the end, after up to a megabyte of sums and the sends of other NICs, and the receiver's kernel dates its
   arrival exactly. So the turn read as a queue of 0.1 to 0.8 ms, where 0.5 counts as standing. Partial sums were then packed, staging was shallow, and the workers stayed idle.
   On crowded cores it also cut the NICs' windows below the 512 KiB that trains need. The driver now says when frames leave (`FrameCarrier::handle_departure`).
2. **Only bytes that were sent under load counted as proof** that links keep up, and load meant three pieces on their way. A fast link takes each piece before the next is made.
   In a call of 25 MiB, 0.2 MB of a rank's 4 counted. Now every byte of a call with 1 MiB for each local rank counts, since such a call would load a slow link.

| ms, in three jobs | 25 MiB | 128 MiB |
|---|---|---|
| Before | 59, 38, 39 | 300, 306, 288 |
| Dating alone | 28, 32, 31 | |
| Counting long calls alone | 33, 31, 35 | |
| **Both** | 29, 32, 33 | 130, 134, 142 |

**That overstates the usual gain.** Those jobs made only seven calls of 128 MiB, and none had left the slow state by then. The unpatched library was then timed on another idle EPYC, by
`graywire perf` with its defaults and every element checked. That runs its calls out of place first, so a job has longer to find its workers.

| ms, in three alternating jobs | `81c2d464` | `b33e54b0` |
|---|---|---|
| 2 x 8, 25 MiB | **66.5**, 37.0, 37.4 | 34.9, 35.3, 37.7 |
| 2 x 8, 256 MiB | **655**, 301, 326 | 267, 301, 282 |
| 4 x 1, 25 MiB | 16.8, 18.2, 15.9 | 16.8, 15.9, 17.2 |
| 2 x 4, 25 MiB, links of 1 Gbit/s | 86.9, 88.6, 88.9 | 88.2, 88.7, 97.9 |

So the fixes end the slow jobs, which took twice as long, and gain a fast job a tenth at most. Open MPI took 39 to 49 ms and 429 to 478 in [another race](racing-servers.md), so the aim of twice its speed is still missed.
No race through PyTorch has been run on this code.

In virtual time, 2 x 4 still gets no workers on links of 200 Mbit/s or 1 Gbit/s. The one slower job on real links of 1 Gbit/s was not traced, and fairness to TCP was not measured again.

## Each further option by itself

One thread a rank, 128 MiB, with both fixes.

| Change | ms | |
|---|---|---|
| None | 179, 186, 194 | |
| **A `SharedBuffer`: no staging, and the result is gathered while it is in the cache** | 128, 131, 135 | |
| **No probes** | 164, 141, 152 | A bound on what cheaper detection gains |
| Pieces of 240 KiB | 206, 179, 209 | The machinery falls from 20 ms to 12, but two thirds of the bytes are too large for trains |
| Pieces of 26 KiB | 184, 191, 192 | A partial sum fits one packet, which saves 5 ms, and the machinery takes 32 |
| Huge pages for the heaps | 182, 183, 195 | |
| All ranks copy the result out in one order | 200, 189, 198 | |
| Staging four times as far ahead | 217, 177, 164 | |
| No holding of staged pieces for one final sum | 194, 183, 180 | |
| Staging by ordinary stores | 216, 201, 193 | Staging takes 32 ms |

A second thread makes every pass over memory half as slow again. So with two cores a rank, memory is probably the limit, and what is left to gain is passes.

## The decision

**Keep the plan, the dataflow and the loans, and take passes out of them.**

| Design | Gain | Cost |
|---|---|---|
| A second executor, with a fixed schedule and counters | At most the 11% that the machinery takes | Counters, rings of staged input and slabs for each communicator, epoch and thread. A paused reader stops a fixed ring for good, so each epoch needs a new one, and the old must be kept until that reader wakes or dies: that is a loan. Sleepers need waking, which the rings do. Two levels of trees, re-plans and ordered sums would need writing again, and small calls and GPUs would keep the old executor |
| One message for many local pieces | About half of that 11% | One more kind of message. Not built: piece 5 below |
| Offers, read from a neighbour's heap under a lease | One pass | The owner may write under a reader, so each slice must first be copied to scratch, which gives much of that back. Estimated, not built |
| **Lend the input itself, and move the caller off it if the call fails** | One pass | Built, as below |

The product already has the rest of the throw-away's design. Its rings are single-writer counters. A result exists once for each server, as the pieces that
each channel's rank lends to the others. A piece is one train on whichever rail works. No new counter was added, so there was nothing new for Loom to check.

## Inputs that are read where they lie

```text
Buffers::lend_input() -> Option<Bytes>       datapath   the input, as bytes of the rank's heap
Terms::lent                                  datapath   every share lends slices of it, where it would have staged copies
Buckets::allocate(bytes) -> Option<Bucket>   shm        a block of the heap, at an address that never changes
Buckets::lend(&[u8]) -> Option<LentInput>    shm        the driver asks this of every request, by address
Communicator::allocate_bucket(bytes)         graywire   for bindings. None uses it yet
```

So any input of 256 KiB or more that lies in a bucket is lent, whatever type holds it.

| Question | Answer |
|---|---|
| Plans, re-plans, epochs, ordered bits | Nothing changes. A lent slice is the same piece, under the same tag, as a staged copy |
| Must ranks agree? | No. Each rank chooses for itself in each call |
| Workers | Each lends its own share's slices over its own rings. A `SharedBuffer` was lent only if its call had one share, and now always is |
| All-reduce and reduce-scatter | Lent. A call commits only when every rank has summed its pieces, so nobody reads the input afterwards, and the result may be copied over it |
| All-gather | Not lent. Its pieces are read by the copy after the commit, when their owner may have returned. It stages nothing anyway |
| A rank that is alone on its server | Not lent: a transport may send a piece again after the commit, and [sending from the caller's memory lost](data-path.md). It overwrites its input as before |
| Servers of unequal sizes | As before: a small server's ranks carry several channels |
| The call fails, or its rank is fenced or stops | If any reader still has a slice, the bucket's address becomes a copy-on-write view of the block. That copies nothing and waits for nobody. A paused reader sums what it was lent, which matters since a fenced rank's reduce-scatter may yet commit |
| And then? | The bucket is staged like other memory, until a call has all of it and the readers have gone. That call's thread copies it back |
| The owner is killed | Its file outlives it, unchanged |

`campaign --large` puts inputs in all three kinds of memory, side by side, and checks that nobody holds a lent input past its commit. Its first 1,200 seeds showed nothing new. `crates/graywire/tests/buckets.rs` has real
processes, with a paused reader. Buckets were not timed. They should gain the staging in the first table, and no more.

## What is left

The pieces touch different files, so they can be done side by side. The first three are worth most.

| | Piece | Files | Done when |
|--:|---|---|---|
| 1 | **Buckets for PyTorch.** A class that owns a `Bucket` and gives its address, and the backend's `supports_tensor_alloc` and `allocate_tensor`. DDP needs `DDP_DISABLE_COMM_MEM=0`, and FSDP2 its `DefaultAllocMixin` patched. FSDP2 allocates in every step, so keep freed buckets: a new mapping faults in every page | `crates/python/src/bucket.rs`, `python/graywire/torch/_backend.py` | `race.py --tensors backend` stages nothing. It must not be the default before piece 2 |
| 2 | **Buckets in a forked child.** Today a child lacks them, and would crash on a gradient that is a view of one. Map each as copy-on-write in the child's handler, before `Unshared` takes the file away. The child then sees the parent's later gradients wherever it has not written, and pins the heap's file. A true copy costs 2 GB for each loader's worker, so decide between those. Also bound the time of detaching, which runs on the engine's thread, and refuse pinned pages | `shm/src/bucket.rs`, `os/src/fork.rs` | A child's writes never reach its parent, and its reads never crash |
| 3 | **Spare DDP the copy out,** which is the largest pass. Hand the committed `Pieces` to the caller, and have a default hook copy them straight into the gradients, in place of DDP's own copy from the bucket | `datapath/src/loan.rs`, `engine/src/group/copy_out.rs`, `torch/_hooks.py` | 2 GiB of buckets take under 1.2 s on 2 x 8 |
| 4 | **A lost NIC.** Keep cells whole ([`data-path-turns.patch`](data-path-turns.patch)), and re-plan only if a queue stands on the remaining NICs. Measure it again first: the false queues may have been part of its cost | `plan/src/{cut,planner}.rs`, `engine/src/group/replan.rs` | 1.15 times a healthy step |
| 5 | **One message for many local pieces:** a lent block, and a list of the tags and ranges in it. That serves a run of staged pieces, a whole lent input, and a share's results. A batch may wait only for credit on chunks before its first, or plans can deadlock. Then halve the pieces of `bf16`, so that a partial sum is one packet | `datapath/src/dataflow/`, `message.rs`, `config.rs` | The machinery takes under 5% |
| 6 | **Delete what buckets replace.** Let the laboratory's workers allocate buckets, and remove leases, `Reader`, `Unreadable` and `shm/src/reach.rs`. Scale models and half of the old seeds read by offers, so their runs change. GPUs keep their offers. `SharedBuffer` stays until piece 3, since it has no copy out | `datapath/src/{offer,dealer}.rs`, `lab/lab`, `lab/sim/src/{memory,view,deferred}.rs` | `GRAYWIRE_PTRACER` does nothing |
| 7 | **The network's cost,** which [network-cost.md](network-cost.md) takes up: connected sockets, and fewer probes under load. Trains need a window of 512 KiB, which a stock kernel's sockets and crowded cores both prevent | `net/`, `transport/src/tuning.rs`, `probe/` | Sending and receiving take under 30 ms in the first table |

Nothing here was measured for a lone rank, for reduce-scatter or all-gather, or on more than two servers.
