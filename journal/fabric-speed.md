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

Together, in alternating runs on the EPYC: **325, 339 and 356 ms at `c566c78`, against 267, 277 and 292**.

Reading in place needed one more idea. The owner of an input may give up and reuse its buffer while a reader is
paused; if the root then dies, a record could commit a sum of garbage. So the owner keeps a secret in one word
for as long as the input is intact, and the reader fetches that word after the data, in the same system call.

## What is left

No one item is above an eighth: fetching inputs 0.38 CPU-s, the switches' own code 0.35 and their system calls
0.34, exact sums 0.38, waking and sleeping about 0.3. The switches stall on cache misses, since a frame has left
the cache by the end of its delay. Copying the last large bucket out cannot start before it commits, and adds
10 to 20 ms to every step.

## The last fifth over the floor

`floor.toml` has a floor of 140 ms. It takes 146 in the simulator, and 162 to 178 as real processes on a shared Xeon,
as that machine's host is calm or busy. Each rank's first frame, last frame, commit and return were logged. In a calm run
of eleven steps, which took 162 ms with three windows of results in reserve:

| | ms |
|---|--:|
| The floor | 140 |
| Headers and acknowledgements. Probes took 0.04 | 3.5 |
| Until the last NIC sends its first frame (the median NIC: 1) | 6 |
| From its last frame to the commit | 2 |
| Until the last rank has copied its result out | 10 |

Between those ends the links are full: the slowest NIC's last frame follows the slowest first one by 143.5 ms, give or
take 2, in every step. The ends are the price of 64 ranks on 32 cores, all of which want one at the same instant.
To fill its window a rank fetches and adds 5 MB, which takes it up to 3 ms. To copy out the last large bucket takes it 2.5, and
a bare program needs 6 to 7 for the 940 MB of all ranks. That copy cannot begin before the commit, nor can the bucket commit
before the earlier ones.

Settings were switched from step to step within a run, five to ten steps each, and are given against that run's own control.

| Change | ms | |
|---|---|---|
| Streaming with AVX-512 | 6.9 to 6.4 in the bare program | Kept |
| Two windows of results in reserve, not one; two and a half | 167.4 to 164.3; 164.7 to 161.1 | See below |
| Turns of 300 KB | 164.7 to 163.9 | Within the noise |
| Short slices from the scheduler | 164.7 to 164.6, and 167.6 to 170.4 | No |
| Both of those | 164.1 to 162.2, and 185 to 179 on a busy machine | Worth another look |
| Resting between turns while the link is busy | 165.8 to 166.2 | No. The first frames left sooner, and the last did not |
| Yielding between turns | 167.6 to 173.9 | No. The commit spread in 3 ms, not 9, and the copying ended no sooner |
| Pinning ranks to one core, or to four | 167.6 to 173.1; 185.0 to 186.5 | No. The copy-out was 1 to 2 ms shorter, and stalls cost more |
| Twice the NIC's lead; twice the window | 164.7 to 171.7; to 163.8 | No |
| Ignoring congestion marks | 164.1 to 163.1 | Within the noise |

**The second window of reserve** covers a rank that begins late. In three alternating runs it gave 165, 167 and 170 ms,
against 167, 170 and 171 without it, and 167, 172 and 178 at 8aef4b7. Beside a weak server it costs 1%, since the step then ends in a long
run of results, of which that server cannot take a smaller share. Held only while all servers are healthy, it leaves a
step with a fault as it was in the scale model (185 ms on `gray-link`) and shortens the twin's (181 to 179). So the *ratio* of the two
rises, from 1.02 to 1.03, and on `dead-link` by 0.007.
It is kept all the same, since no step is slower for it.

What remains is that the slowest NIC ends 3 to 6 ms after the median one. Its neighbours could take its last pieces, but a NIC
sheds by its backlog, which the window caps, and so a lag shows too late. It would have to publish all that it has left to send.

## The same on an EPYC, where it is a half

There `floor.toml` takes 195 to 220 ms. We had called that a shortage of processors, but a step keeps only 22 of the 32 busy. It uses 4.3 CPU-seconds:

| | CPU-s |
|---|--:|
| Ranks' copies out of the kernel, nearly all of them fetching neighbours' inputs | 0.78 |
| Copying results out | 0.48 |
| Ranks' other copies 0.28, sums 0.15, checksums 0.07 | 0.50 |
| Ranks' waking and sleeping | 0.24 |
| The rest of the ranks' work, none of it over 0.04 | 1.30 |
| Switches: their own code 0.49, and the kernel's 0.55 | 1.04 |

To see what the step waits for, work was left out of some steps of a run, ten steps each, at the price of wrong results:

| | ms | Over the floor |
|---|--:|--:|
| Everything | 204 | 1.46 |
| Inputs are not fetched | 181 | 1.29 |
| Results are not copied out | 175 | 1.25 |
| Neither | 154 | 1.10 |

**So the miss is the two passes over the callers' memory.** The protocol, the sums and the emulator together fit in 1.10. Both passes run at about the speed
of the machine's memory: on 32 threads a bare program fetches a GiB in 11.5 ms, and streams one from memory to memory in 17, whichever instructions it uses. A step has about 2 GB of each,
and the last 940 MB cannot start before the commit. Callers' buffers in shared memory would save part of the fetch, but a tensor is not there, and saving all of it
would still miss. Writing results before the commit would save the other, and [break the promise](direct-speed.md#one-rank-a-server-64-mib) that a failed call leaves its buffer untouched.

In a step of 223 ms the average NIC stood idle for 23 because its rank came late, and for 20 because its windows were shut. Curing either mostly feeds the other:

| Change, within one run unless marked | Without, and with, ms |
|---|---|
| A lead of 4 ms, not 2 | 218, 220 |
| With that, windows of 4 ms more | 218, 213; 204, 198 |
| Turns of 256 KiB, with short slices, or with yielding (separate runs) | 211, 209; 211, 205 |
| Frames of 4 KiB, which spares the switches most of their work on each (separate runs) | 223, 218 |
| Copying earlier buckets out a little each millisecond | 204, 201 |
| Copying out in order of address | 204, 202 |
| Those two, turns of 512 KiB, a lead of 3 ms and windows of 2 ms more | 204, 196 |
| The last three of those on a busy Xeon | 198, 186 |

None was kept. The last two rows deserve another look, but larger windows once cost `dead-link` thousands of drops, and they were not tried with faults.
