# Buckets, and the passes over memory at the caller's end

## The problem

On two servers of eight ranks, a rank's gradients were passed over five times besides the sums: DDP's copy into its bucket, staging for the neighbours,
the neighbours' read, the copy of the result into the bucket, and DDP's copy from there to the gradients. [With two cores a rank, passes are what is left to gain](server-as-a-unit.md).
The library could already lend an input that lay in its heap, but nothing allocated one, since a forked child would have crashed on it.

Now DDP and FSDP2 get buckets by default, staging is gone for them, and DDP's two copies of the result are one.

## What it gained

`race.py --shape 2x8 --cores 16 --nics 8`, at `65e7a27b`, through PyTorch, in `bf16`, with every element checked. These are three runs on 32 cores of an EPYC with no AVX-512.
**That machine was not steady:** its cores waited 808, 527 and 322 s for the host in runs of about 200 s. So processor time is the sounder figure.

| `--tensors backend` | Graywire, ms | Open MPI (Rabenseifner), ms | Speed | Processor s/GB, and Open MPI's | MiB held by a server |
|---|---|---|---|---|---|
| 25 MiB | 87, 29, 26 | 57, 49, 47 | 0.7, 1.7, 1.9 | 1.3, 1.8 | 127 to 160 |
| 256 MiB | 391, 225, 209 | 486, 438, 469 | 1.2, 2.0, 2.3 | 1.3, 1.7 | 443 to 497 |
| 2 GiB in uneven buckets | 1,644, 1,414, 2,025 | 3,573, 3,438, 3,505 | 2.2, 2.4, 1.7 | 1.3, 1.6 | 680 to 1,355 |

**The targets of 3.0 times and of 1.2 s are missed.** Before, in ordinary tensors on another machine, these took 35, 285 and 2,672 ms. The bound on memory, of one result and 512 MiB, is kept.

| `ddp:bf16:512M`, through the reducer | ms | Processor s/GB | MiB held by a server |
|---|---|---|---|
| Gloo | 1,898, 2,219, 1,445 | 4.7, 4.5, 4.7 | 1,090 to 1,108 |
| Staged (`DDP_DISABLE_COMM_MEM=1`) | 1,407, 1,020, 1,593 | 3.1, 3.2, 3.1 | 1,550 to 1,601 |
| Buckets, with the copy out | 837, 1,231, 1,010 | 2.6, 2.6, 2.5 | 1,147 to 1,299 |
| **Buckets, and DDP copies from the pieces** | 971, 881, 620 | 1.9, 2.0, 2.0 | 1,182 to 1,253 |

That is about 200 MiB over the bound on memory. Gloo's figure shows that most of it is PyTorch's own, but it was not traced.

## The copy out

[`buckets-copies.c`](buckets-copies.c) gives 16 threads 256 MiB each, and one shared result for each eight. These are the best of up to four turns, on 16 cores of an EPYC (Zen 5)
whose other 16 were compiling, so ignore differences under 10%.

| Way | ms | |
|---|--:|---|
| Small pages, each rank from another place | 72 | |
| The bucket in huge pages | 70 | |
| The result in huge pages too | 65 | |
| **All ranks in one order,** the result in small pages | **44** | Seven of eight then read from the cache |
| The same, in huge pages | 38 | |
| The same, with no prefetching | 46 | |
| The same, by `rep movsb` | 65 | |
| From the core's own cache, which bounds what a twin buffer could gain | 23 | A twin takes as much memory again as the open calls |
| No copy: map the result copy-on-write at the bucket's address, and read it | 34 | |
| And the next step's write to that bucket | **1,272** | Against 45. Every page of 4 KiB faults and is copied |

**The copy stays for a plain all-reduce.** Remapping only moves it to the caller's next write, at thirty times the price, and would flatter any benchmark that does not time that write.
A twin, filled while the pieces are in the cache and swapped in at the commit, could save 15 ms of a rank's 250 ms of processor time. It would break the bound on memory for any call over
64 MiB, and smaller ones are mostly DDP's, which can do without the copy out. It was not built into the product. The order is what matters, and huge pages matter little for speed. Buckets have them anyway, since
a rank maps all its neighbours' buckets: in small pages, 2 GiB from each of seven take 28 MiB of page tables. `MADV_COLLAPSE` gives them even where `shmem_enabled` is `never`, and takes no longer than the small pages' faults.

## Sparing DDP its second copy

DDP takes each sum from the value of its call's future, and copies that to the gradients when the backward pass ends.

| Design | Verdict |
|---|---|
| Turn on `gradient_as_bucket_view` for the script | A gradient that the script has kept is overwritten by the next step. Not safe as a default |
| A default hook that writes the gradients as each call commits | A hook changes the bits: DDP multiplies by 1/n without one, and a hook divides. It bars the script's own hook, writes gradients while hooks of later layers may read them, and must know which parameters were unused |
| Map the result's pieces side by side | A piece is 52 KiB, at any offset. The plan would have to give each rank one run of the buffer, and receive in place |
| **The future holds a tensor that stands for the pieces** | Built: `torch/_sums.py` and `shm/src/bucket/kept.rs`. DDP's own `copy_` gathers from them, so the gradients change just when and where they did |

That tensor's `__torch_dispatch__` knows three views and `copy_`. Any other operator first puts the result in the bucket, and that bucket is left alone from then on. So are:

- a bucket that Python code sums, as a hook does, since it may read the bucket afterwards;
- one whose gradients are its views, or average under 512 KiB, since each gradient costs two calls into Python;
- all buckets of a rank with several threads of PyTorch's, whose own copy is parallel.

The pieces are loans from neighbours, who take them back when this rank's engine stops. So a copy checks afterwards that it has not, and otherwise raises. A neighbour that dies leaves its pieces as they were.

## A forked child

| Design | The child sees | Cost |
|---|---|---|
| No mapping, as before | A crash | |
| A copy-on-write view in the child alone | The parent's later gradients, wherever it has not written | None, but a process that forks to save a checkpoint gets a mixture |
| A copy for each child | The bucket as it was | 2 GB for each of a loader's workers |
| The parent moves to ordinary memory at the fork | The same | A copy and a remap are not atomic, so another thread's writes could be lost |
| **Both get a copy-on-write view, and the parent's next call moves it to a new block** | The same | What ordinary memory costs |

The old block must not be used again while any descendant maps it. The view is of a file description that holds a lock on the block, and the kernel drops that lock with the last mapping. A pipe would have
failed a child that closes its descriptors.

Four ranks with 256 MiB of gradients each forked four workers and took four steps, four times over. The forks took 140 to 201 ms with buckets and 71 to 145 without. The first step after them took
728 to 924 ms with buckets and 948 to 1,556 without, and later steps about 120 and 140.

A failed call or a fork gives the address other pages, so a device that has pinned the old ones would be left behind. Nothing cheap tells that a page is pinned, so that is a documented limit.

## Freed buckets

FSDP2 allocates an input in every step. No pool was added: the heap already keeps freed blocks warm, within half again of its peak and for 15 to 30 s. But DDP's first bucket holds all its
gradients, and is freed in the second step. So a freed bucket gives its pages back at once, unless one of its length has been freed before.

## Several buckets in flight

They overlap already. On 2 x 4 with two cores a rank, 1 GiB in uneven buckets took 577 ms, and 256 MiB in one call 143, both at 0.98 processor seconds a GB: the threads were busy for nine tenths of the step.
With one core a rank, 256 MiB in some 60 calls took 295 to 364 ms against 200 to 217 in one, and 1.0 processor seconds a GB against 0.7. The profile's excess was wake-ups and switches, and plain copies of results under 2 MiB.

## What was deleted

`process_vm_readv` and `GRAYWIRE_PTRACER`. With 32 ranks on 16 cores, the laboratory's step took 99 and 101 ms by offers, and 89 and 99 in buckets.
`SharedVec` stays, since only it spares a rank that is alone on its server.

Leases and the `Reader` message, which only the simulator and the tests used. Offers stay for GPUs, with `Unreadable`, and for scale models, whose inputs take no memory and so cannot be lent.
[Several tests changed with that](changed-tests.md#leases).

## What is left

- **Processor time is the limit.** 2 GiB cost each rank 2.8 s of it, so two cores need 1.4 s. In a profile with AVX-512, copies past the cache were 18% of the engine's threads, and the rest was sums, packets and wake-ups.
  A free copy out would therefore only just reach 1.2 s. The race must be run again on a steady machine.
- **The product does not yet copy in one order.** Pieces are copied in the order of their arrival, share by share. The gain above is a microbenchmark's, and [an earlier trial](server-as-a-unit.md) on another processor found none.
  Try sorting them by offset, in a way that gives no turn of the engine work that grows with the call.
- A bucket that is only ever summed in slices stays staged after a fork or a failure. A call could attach the whole pages that it has.
- DDP before PyTorch 2.16 is staged. FSDP2's buckets were tested on 2.13 and 2.16, and the fallback on 2.8. FSDP2's gain was not timed.
