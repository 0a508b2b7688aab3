# Sums on the GPU

**This was designed with no GPU, and has [met one once](#the-first-run-on-a-gpu).** Every choice below rests on counts of bytes, on the machine code, on the emulator or on
reasoning. No time was measured. `GRAYWIRE_GPU_MIB` stays off until `scripts/test-gpu` has passed on one, and until a GPU that sticks or fails weakens no promise.

## The problem

Each rank copies its whole CUDA tensor to the host and back, and the processor adds. For 2 GB that is 80 ms of PCIe, at an assumed 50 GB/s, and 150 ms
of a core, at the 13 GB/s of operands that `graywire-sum` was measured at. That is 0.2 s of a 1.2 s step, before any byte reaches a NIC.

## One format of partial sums

| Option | Bytes an element, for 8 terms of GPT-2's `bf16` gradients | |
|---|--:|---|
| Groups of 8 integers that share an exponent, as a trial kernel had | 2.52 | Unpacks with shifts alone. The processor's tuned loops would all have to be written again, or it would have two formats |
| `f32` | 4 | Not exact: it could not hold 92% of the sums of 4,096 terms |
| **[The processor's format](../docs/internals/partial-sums.md), as it is** | 2.45 | Has no index, and its blocks differ in length |

The trial had assumed that a GPU needs a format of its own. That was wrong. Pieces are only 56 KiB, so one block of threads can have a whole piece.
A warp walks each partial sum once, to check it and to note where its blocks start. To write, the warps measure their blocks, tell each other, and then write.
The kernel makes the processor's choices, so a test can demand the very same bytes. It costs a serial walk of about 112 blocks for each operand, and each block's layout twice.

The kernel first took the packing that the engine asked for. On fast links that is the plain one, which spares a processor. Among 2 servers of 8, 0.316 of the tensor then
crossed PCIe each way, against a target of 0.3, and the test caught it. The kernel now always packs tightly, which gave 0.209, and it lost a writer.
With hundreds of servers each GPU also takes in nearly its whole share of the result. By arithmetic that is 0.28 to the GPU, and 0.15 from it.

## Exact sums

Each term is added twice, rounding down and up. Rounding keeps order, so if both bounds round alike, that is the result. 16-bit elements try this in `f32`, then all try it in `f64`, and a block that is
still in doubt is added again in 352-bit integers. An average divides the bounds, within the divisors for which the processor's proofs hold.
The trial moved unequal bounds a hair inward, to settle more ties at once. With `f64` as a second width, that is not needed.

A partial sum comes from the network, and a stray address ends the caller's whole CUDA context. So two functions alone read one, and both clamp their offsets.

Reading the machine code for `sm_90` showed two faults, which no test could:

- Each operand's address was loaded between two loads of data, with about 20 instructions of branches. Now the 8 loads lie within 16 instructions.
- The planner cuts pieces at any element, which was not expected. A misaligned piece went to the host a byte at a time. Copies now write 16 bytes at any alignment.
  Misaligned operands are still loaded one after another. To cut at multiples of 16 bytes would mend that.

The kernel takes 118 registers and 672 bytes of stack, with no spills. Its PTX is 425 KB, and `ptxas` takes about 4 s over it, which a machine's first start should cost too.

## Sharing memory between GPUs

| Option | Why not |
|---|---|
| Reduce-scatter, a call on the share, and all-gather, composed in Python | The engine takes no partial sum as an input, and three calls are three outcomes |
| Pieces that are only references to a GPU's memory | Every check of a length, the credits and the results' buffers would need a third kind of piece. A committed result would exist only on a neighbour's GPU |
| Reading the caller's tensor in place, under a lease | PyTorch's allocator gives memory that has no descriptor. A lease is read by `process_vm_readv`, which ordinary jobs do not use |
| **Annexes** | |

A block of the heap may have an *annex* in the rank's arena, which lives as long as the block. Neighbours already borrow blocks until they return them or exit, so there is no new
protocol for lifetimes. An offer's body has the call's input as its annex. A piece of the result has the same bytes again. A table in the heap says where each is.

An annex is only a shortcut. A reader that finds none asks for the slice, as it does when a lease has lapsed, or uses the host's copy of the piece. So ranks need not agree on where they sum,
and the commit protocol is unchanged. The price is that a lone server still copies each share of the result to the host.

The arena is made at the start, and its descriptor travels with the heap's. To grow it would need the driver's calls that allocate, which may wait for all of the GPU's other work.
A rank offers only to neighbours that say that they have mapped it. Otherwise, on a machine without peer access, the engine's thread would fetch every slice itself.

A call takes twice its tensor. Neighbours return blocks along with their later messages, so the last call's memory is often still held when the next begins. **That misses the target of twice the open calls' tensors,** by one call.
Four ranks of one server made 12 blocking calls back to back, once for each size, on the emulator. The allocator is the product's, but a GPU's timing would differ.

| Arena, in tensors | 2 | 3 | 4, 5 or 6 |
|---|--:|--:|--:|
| Calls that found room, of 48. The others went by the host | 34 | 39 | 48 |

With no next call, the memory came back within 51 ms in each of 32 trials, even if the caller kept its `Work`. A return wakes nobody, so it waits for its owner's next turn.
Twice the tensors should therefore be enough for steps that are further apart than that. Four ways to close the gap were considered, and none was built:

| Option | Why not |
|---|---|
| Wake the owner for each return | It shortens the 51 ms, but a neighbour may still be gathering when the next call begins |
| Wait for the memory | A paused neighbour would hold up the calls of groups that it is not in |
| Gather the result over the input | An offered input has no guard, since it never changes. A late reader would sum the wrong bytes |
| Gather straight into the caller's tensor, and keep only the rank's share of the result | This is the one to try. A call would take 1 + 1/n tensors among n ranks, and spare a copy. It moves the gathering to the caller's thread, which needs a GPU to test |

## Who calls CUDA

Others report that a CUDA call can wait for a lock that the application holds until the GPU is idle. So each `Compute` has a thread for its calls, and the engine keeps its deadlines.
The thread launches whatever has come since its last launch, and waits. That batches pieces with no timer, but copies and kernels overlap only between workers.
Operands pass through pinned memory of the thread's own, which costs a copy of each share on the processor. To register the heap would save that, but the heap gives its pages back to the kernel.

One call is still made by the engine's thread: it fetches a slice for a neighbour that found no annex, as when the heap is full.

## Testing without a GPU

The emulator takes the place of `libcuda.so`, so the product's own calls reach it and the product has no second path. One author wrote both from the same reading of CUDA, so they may share a mistake.

All the kernel's tests passed at their first run, which proved little. Of 21 bugs planted in the kernel, they then missed 6:

| Planted bug | What was done |
|---|---|
| Either clamp of an offset removed (2) | The read landed in the same large buffer. The emulator now puts each partial sum just before a page that faults |
| No limit on the divisor in `f64` | One element in doubt sends its block to the wide integer, which hid the rest. The test now sums one element at a time |
| One NaN bound taken for an exact sum | It needs an overflow, and then the other infinity. Every triple of special values is now tried |
| A `__syncwarp` that a later shuffle follows | Still missed: it only orders memory |
| A layer's check of its end | Still missed: the check at the partial sum's end refuses the same inputs |

Three more were planted in the annexes: one freed at once, an arena reused after its rank had stopped, and an entry never removed. Each failed a test. At first only the stuck GPU's test found
the first, since a paused rank woke to find all its neighbours gone, and read the host's pieces. One neighbour now stays.

## What to do with a GPU

Run `scripts/test-gpu`, and then its `--time`. These are the targets, of which none has been measured.

| | Target |
|---|---|
| The exact sum of 8 x 256 MiB of `bf16` gradients | 1.25 times `torch.sum`'s time. `benchmarks/nccl/kernel.py` trains a transformer for them. It has run only in miniature, on a processor |
| 256 MiB among 4 ranks of one server | 10 times the speed of the host's path, and of Gloo |
| The same among 2 servers of 4 | Twice the speed of Gloo, and of NCCL's sockets |

Expect misses. The engine's windows were tuned for a processor's cache, and let only about 20 pieces into a launch, for 132 multiprocessors. Ranks that share one GPU also take turns on it.
The first thing to try is to let a call on a device run some MiB past both of its windows: `after_kept` in `Run::peek`, and `begun_bytes` in `Dataflow::find_ready`.
To fit two blocks on a multiprocessor looks worse: with 64 registers, `ptxas` spills 136 bytes in the kernel and 980 in one of its functions. Neither was timed, so neither is in the product.
A small call makes several launches, and is probably quicker by the host, but there is no figure to set a threshold by.

## The first run on a GPU

`scripts/test-gpu` had 280 s of one H200, with PyTorch 2.11, NCCL 2.28.9 and Python 3.12. The build was of about `f452a7b4`, which is before views and results in place. The time ran out in the seventh step of eight, and nothing was timed.

| Step | Result |
|---|---|
| The kernel, against the processor's bits | 17 of 17 |
| CUDA tensors through the host | 16 of 20. A stuck stream kept its deadline. Three cases are [Z3202](bugs/Z3202-later-gpu-work-holds-up-a-call.md), and `train` met [Z3201](bugs/Z3201-the-seal-fails-on-a-type-variable.md) |
| The plugin under NCCL | DDP and FSDP2 kept their bits while a NIC lost 5% or everything. DDP's step took 98 ms, 112 and 102; FSDP2's 143, 155 and 151. A call of 4 KiB took 14 ms |
| The backend, likewise | The same bits. DDP 72, 75 and 92 ms; FSDP2 147, 175 and 154. A call of 4 KiB took 1.7 ms |
| Ranks that sum on the GPU | 8 of 9, the killed and paused ranks among them. The count of bytes failed: two ranks moved 0.34 and 0.46 of the tensor one way. On the emulator such excess came of neighbours that had already exited, for which `0482c8df` added a barrier. This build lacked it |
| Tensors in the arena | 4 of 4 |
| CUDA tensors, summed on the GPU | 16 passed, and then the first case of Z3202 failed |
| The same through faults | Not reached |

No GPU could be had after that, so the present code has not run on one.

## What crosses PCIe

Among 2 servers of 8 ranks, with normally distributed `bf16`, each GPU moved 0.21 of the tensor to the host and 0.21 back. These are counts of bytes on the
emulator, from the test `only_a_share_of_the_tensor_crosses_to_the_host_and_back`.
