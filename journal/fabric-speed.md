# Keeping 64 emulated links full on 32 cores

## The problem

`gray-link` has a bandwidth floor of 140 ms. Exact partial sums bring its bytes to 167 ms. The first version
took 200 ms in the simulator, and 310 to 350 ms as real processes on an otherwise idle 32-core AMD EPYC. Those
are two different problems: the first is the protocol's, and the second the processor's.

## In virtual time: 200 to 179 ms

Logging every NIC's busy time in 8 ms bins showed links 95% busy in mid-step, and a 40 ms tail.

| Change | Twin (ms) | With one NIC out (ms) | Kept |
|---|---|---|---|
| As first written | 200 | 212 | |
| Hold results in reserve for the tail | 199 | 212 | Yes, but see below |
| Halve the pieces, double the window, triple the staging | 196 to 205 | 204 to 220 | No |
| Queues of 1,024 frames (a diagnosis) | 175 | 194 | |
| Ignore congestion marks | 187 | 200 | No |
| The same, and 4 ms more window | 178 | 203 | No: thousands of drops on `dead-link` |
| Plan as if the weak server had 6% less | 178 | 197 | No: nothing once detours took whole rails |
| Detour by whole rails | 179 | 185 | Yes |
| **Window from the round trip less its forward queueing** | 179 | 184 | Yes: the same, with 14 drops where a fixed slack had 545 |

The first guess was the tail, and it was mostly wrong: the reserve is worth about 1 ms. The real cause was that
windows were sized by the least round trip. In an all-reduce links are busy both ways, so acknowledgements wait
behind data, and the true round trip is twice that. A fixed allowance for it overflowed queues whenever the wait
was not there. So acknowledgements now carry an arrival time, and the window covers what is not forward queueing.

A faster twin made the ratio *worse* at first (1.06 to 1.14), because the slow twin had been hiding a slow detour.

## On processors: about 5.5 to 3.2 CPU-seconds a step

A step moves 2 GB in and 2 GB out of 64 ranks, and half a million frames through 10 switches. Profiles were
taken on a shared machine, so they are in CPU time, and differences under a tenth mean little.

| Change | Effect |
|---|---|
| Read peers' inputs in place (`process_vm_readv`) and stage nothing | About 1.05 to 0.64 CPU-s of `memmove`, for 0.38 in the kernel. **No change in step time by itself** (316 to 333 ms against 323 to 334). Kept, since a lane no longer waits for eight processes to be running, which the next row needs |
| Take input every millisecond while the link is busy, not on every datagram | 6.9 to 5.8 CPU-s under heavy load |
| Pieces of 64 KB, not 32 | 5.8 to 5.0 in the same series; 1% slower in virtual time |
| Pieces of 128 KB and a 4 ms lead | 4.2, but 212 ms and thousands of drops in virtual time. Rejected |
| Copy results out past the cache | `memmove` fell from 0.64 to 0.17, and the streaming copy took about 0.11 |
| Pin ranks and switches to cores, two ways | 274 to 338 ms against 267 to 292 unpinned. Rejected |
| Link-time optimisation | No gain was measured, and the build took several times the CPU. Dropped |

Together, in alternating runs on the EPYC: **325, 339 and 356 ms at `baseline`, against 267, 277 and 292**.

Reading in place needed one more idea. The owner of an input may give up and reuse its buffer while a reader is
paused; if the root then dies, a record could commit a sum of garbage. So the owner keeps a secret in one word
for as long as the input is intact, and the reader fetches that word after the data, in the same system call.

## What is left

No one item is above an eighth: fetching inputs 0.38 CPU-s, the switches' own code 0.35 and their system calls
0.34, exact sums 0.38, waking and sleeping about 0.3. The switches stall on cache misses, since a frame has left
the cache by the end of its delay. Copying the last large bucket out cannot start before it commits, and adds
10 to 20 ms to every step.
