# Small calls through PyTorch

## The problem

Between four namespaces, an all-reduce of 4 KiB took 1.0 ms through PyTorch, 0.2 ms in the library and 0.036 ms in Open MPI. To queue 2,000 asynchronous calls took 16 s of processor time.
A backend that does nothing costs 21 µs a call, so nearly all the rest was ours. It was not a recent regression: with one rank, the last release took 431 µs, and its successor 535 to 545, on a busy machine and with debug assertions.

## What each change gains

These are a lone rank's processor time for a blocking all-reduce, on a machine so busy that its speed varied twofold. Only figures in one row can be compared.

| Change | Alone |
|---|---|
| A stream's calls are in a queue in Rust, which finds the one that a call must wait for in an interval tree. A call that ends at once claims nothing in Python | 535 to 355 µs. 500 and 2,000 queued calls take 0.24 and 1.2 s, where the last release took 0.8 and 16 s |
| The polls that watch the caller's frame allocate nothing | Lost in the noise |
| Rust describes and runs a blocking all-reduce, all-gather or reduce-scatter of plain tensors. Python takes over if it fails or outlasts 50 ms | 396 to 303 µs |
| A caller keeps the engine if its calls are 250 µs apart, and not 50, which PyTorch never reached | Not measured alone. It is part of the row above |
| A caller whose `sched_yield` has lost it a time slice sleeps instead for a while | Not measured alone. Beside compilers of idle priority, a call had taken 5.5 ms where Open MPI took 0.2 |

## Result

Three alternating runs of each, of `benchmarks/race` and `benchmarks/hsdp`, on a quiet machine.

| | Before | After | The rival |
|---|---|---|---|
| 4 KiB through PyTorch, ms | 0.79, 1.01, 1.06 | 0.49, 0.51, 0.46 | |
| 4 KiB in the library, ms | 0.19, 0.26, 0.23 | 0.19, 0.19, 0.19 | Open MPI: 0.034 to 0.040 |
| A step of HSDP on 4 cores, s (its early and late steps) | 1.45, 1.41; 1.47, 1.48; 1.56, 1.37 | 1.44, 1.64; 1.36, 1.64; 1.31, 1.34 | Gloo: 1.22 to 1.36 |

The aims were twice the library's time, 2.5 times Open MPI's, and Gloo's. **All three are missed:** the figures are 2.5, 5.3 and about 1.1.

## What failed

Nine deciders send 32 acceptances a call, so we had their witnesses answer only the root, which saves 24 datagrams of 82. Ten hosts took 0.58, 0.53 and 0.55 ms, against 0.51, 0.57 and 0.50.
We had guessed that datagrams were the cost. With cores to spare it is probably the root's, which that leaves as they were. The change was not kept.

## What is left

- A small call is six hops in a row (input, result, vote, proposal, acceptance, commit), where Open MPI's is two. At equal cost a hop that is already 3 times. The library's profile is flat: half is the kernel, and no function of its own has 1%.
  A witness could tell the other ranks of the commit, which saves one hop. To save more, the vote must travel with the input.
- Asynchronous calls still go through Python, and gained little. Tensor parallelism makes its calls that way.
- Of a blocking call's remaining time, a third is in PyTorch's own frame, which includes its flight recorder and the shelter from signals that this needs.
- Under torchft, once it [started](bugs/Z1401-torchft-does-not-start.md), a step on 3 cores took 7.9 to 8.8 s, against Gloo's 2.5. That is one run of each, and only Graywire's had the test suite beside it.
  The cause has not been found. Each process has two engines there, and each probes the links, which is the first thing to measure.
