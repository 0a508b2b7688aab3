# The simulator, the judge and the campaign

Unless a machine is called idle, CPU times here were taken on 32 cores under a load of 30 to 250, so they
are high. Virtual times do not depend on load.

## Rounds instead of one queue of events

`gray-link` moves half a million frames and 2 GB of payload a step, and the campaign needs 100,000 runs.
A single queue of events would put every frame through a heap, on one core.

Nothing arrives sooner than one link delay after it is sent. So time advances in rounds of that length:
all switches, then all servers, each on any thread, with frames changing hands between rounds. Every
part has its own random stream, and a test checks that one thread and four give equal recordings. Only
this design was built.

What it approximates: a busy host wakes once for eight frames; the store and the scenario's events wait
for the end of a round (at most 1 ms); computing takes no time, except [in a model](model-costs.md). A step of `gray-link` costs 5 to 7 CPU
seconds, about a third of it for inputs, the oracle and digests and most of the rest for copying.

## The oracle

Inputs are a hash of the element's index, with Cauchy-like tails over thirty binades. The bounded range
is the decision: every input is then a whole number of units below 2^54, and the true sum is a 64-bit
addition that vectorises, where arbitrary floats would need a wide accumulator. One core makes 8 GB/s of
`f32` and inspects 2.4 GB/s. The price is that runs never meet infinities, NaN or extreme cancellation;
the tests of `sum` cover those.

Each rank checks one slice and digests the whole. The digest is a sum over slices, so the judge can
check a dead rank's slice in its place. That needs a single right answer: with `ordered` floats the
slice is reported as unchecked. The error bound for `ordered` `bf16` is also weak (28% of the absolute
sum at 64 ranks), so those results are compared bit for bit with the twin's as well.

## When is an error justified?

"Never OK beside Failed" was easy. "No failure without a cause" took four corrections, each shown by a
seed in which the library was right and the checker wrong:

- Trouble in one collective can be settled after it has committed, so that the *next* one fails at once.
- Joining and catching up are calls that can time out, though histories leave them out.
- A job that loses all its ranks starts again, so attempts are ordered by time and not by step.
- A rank can complete a scatter or gather after another has died, so the search for a cause goes back to
  the last attempt that all ranks began.

Likewise a reroute is dated by its verdict: a partitioned server has no clean link and excludes none, and
when the first heals, the others are excluded for a moment, a second after the fault has ended.

## What the campaign found

A seed draws up to 12 ranks, a policy, sizes from zero up, up to six faults of any kind and up to two
more communicators running the other collectives. It costs about 15 ms of CPU. `graywire campaign --tell
SEED` prints its scenario and story.

| Found | By | Cure |
|---|---|---|
| A barrier or an empty all-reduce was OK although a member had never called it. Without the root, an epoch's record rests on some members' votes only, and these calls needed nothing from anyone. | An unexplained failure one step later; then 64 of 10,000 seeds, once it was checked for | They reduce one byte, which costs them a round trip |
| Two pauses well inside a 200 ms deadline failed a step: each was followed by up to 100 ms of backing off | 1 of 30,000 | Probes slow to 20 ms at most |
| A link stayed slow for seconds after its fault had ended | 1 of 100,000 | The emulator retimes queued frames |
| With `detection = "host"`, a healthy link is blamed when a spine or uplink is sick, or every other link of its rail | 214 of 100,000 | At first none, and these seeds were counted apart. Now [the leaf mirrors a host's probes](host-detector.md), and any false reroute fails the campaign |

The checks have since been [tightened](changed-tests.md), and seed 67865 failed them until the host detector was mended. Before that,
seeds 0 to 100,000 passed: 19,444 s of virtual time, 314,087 faults, 10.5 million calls of which
581,170 failed and 23,714 were fenced, in 1,600 CPU seconds. Not drawn: a kill between two outputs of one wake-up.

Since then a seed has one chance in five of each of four *twists*: messages around a ring, a call on which one member disagrees, drains,
and faults before the first join. Each has a random stream of its own, so a seed's other draws are as they were. They found nothing
wrong in the library. They showed the judge taking a drain for a false reroute when a rank heard of it only after it had been called off.
The checks added with them, of [whom an error names and who is fenced](outcome-protocol.md#can-a-healthy-rank-be-fenced), found more.

`scripts/planted-bugs` patches a copy of the tree, so no build carries a switch for a bug.

| Planted | Seeds of the first 1,000 that caught it, at first | At `c98e448` |
|---|--:|--:|
| A late copy of a chunk is added again | 2 | 13 |
| A voter takes a timeout for failure | 18 | 17 |
| A voter freezes less than it voted | 67 | 68 |
| A stale epoch's letters are accepted | 33 | 42 |
| A barrier relies on votes alone | 3 | 2 |

## 4,096 ranks of 2 GB

`benchmarks/simulated/run` makes the reports of this section.

That is 8 TB of inputs, 750 million frames and 180 million messages a step. `graywire sim` runs a *scale
model* of it, and says so: all the ranks, switches, buckets, pieces and events, with real, checked payload.

### The first model, which could not judge a ratio

It divided bytes by 2,048, kept pieces at 2 KB and so merged sixteen buckets into one (commit ea8d329).
Headers counted 128 times over, the twin took 1.83 times the floor, and with five buckets there was no
pipeline to hide a detour in: the gray link's ratio was 1.112, or 1.197 at half the scale. It took 2,630
CPU seconds and 16 GiB.

### What makes one faithful

- **Every bucket has its real plan.** Only the pieces are smaller: 200 elements for 51,200. At 25, rounding
  a share to whole elements would move a server's load by 2%, the same way in every bucket.
- **The wire charges what a frame stands for.** Payload counts 256 times; headers, acknowledgements, votes
  and probes once, with a header for each frame of a train. The NIC's pacer uses the same function.
- **Every limit in bytes or frames shrinks too**, so links and windows hold as many pieces as at full size.
- **Peers read inputs in place**, as real ranks with such buckets do.

On 64 of Corvane's servers with 2 NICs and ten buckets of real pieces (the floor is 1.290 ms):

| Divided by | Train | Twin, ms | CPU s |
|--:|--:|--:|--:|
| 1 | 1 | 1.483 | 141 |
| 16 | 1 | 1.489 | 35 |
| 64 | 1 | 1.489 | 28 |
| 256 | 4 | 1.492 | 17 |
| 256 | 16 | 1.488 | 11 |
| 512 | 16 | 1.505 | 11 |

Trains did overflow queues that single frames did not, at a cost of 2 to 4% in a ratio, since each sender's
last train overshoots its pace. So a queue of trains marks as usual and drops only at twice its depth.

One bias is left. An exact partial sum of 8 elements takes 4.2 bytes more than its share of a large one, and
one of 16 takes 3.3. So each sliver that a re-plan hands a server costs it some 0.4% too much.

### What makes one affordable

The first faithful model cost 7.5 ms for each rank and bucket, and 5 minutes on 32 cores allow 2.5. The cost is
cache misses, at 240 to 380 ns each on this machine: every round visits 4,096 engines for a piece or two.
Huge pages alone gained 7%, which was the wrong guess. What helped, in order:

| Change | Also helps real ranks |
|---|---|
| A call is planned just before its turn. All 77 plans at once were about 14 MB a rank, by count | Yes; and a re-plan now takes effect within a large step |
| A run's slots lie in task order, and a piece that is only kept needs no task | Yes |
| No turn looks at every open call, for its deadline or for a ready task | Yes |
| Inputs take no memory: a slice is made when it is folded. A result is checked as it returns | |
| mimalloc, for simulations only ([since removed](no-hooks.md)) | |
| Longer rounds, below | |
| The twin is the scenario's own steps before its first fault: 12 steps to run, not 16 | |

Rounds of 2 us bring an engine one piece. A NIC runs 10 us ahead of its wire, so a round can be nearly that
long, but frames then come in bunches. On 64 servers of 8 NICs, with 16 buckets:

| Round, us | Queues | Train | Twin, ms | CPU s |
|--:|--:|--:|--:|--:|
| 2 | 1x | 16 | 2.701 | 43 |
| 8 | 1x | 16 | 2.765 | 33 |
| **8** | **4x** | **32** | **2.705** | **28** |
| 16 | 4x | 32 | 2.830 | 25 |
| 16 | 1x | 16 | 3.310 | 28 |

Reading in place then took the 28 to 22, and trains of 64 changed nothing further (2.697 ms).

Tracking contributions instead of payload was weighed again and not built: making, folding and checking
elements is about a tenth of the profile. Limiting how far a server that starts early may run ahead would
save most of the memory, but would starve a large ring, which needs many buckets in flight.

### Where Corvane stands

All of `corvane.toml`, three times at `d8cfdf5`, on a 32-core AMD EPYC that was otherwise idle. The virtual times were the same in each run.
Fault-free steps took 12.7 ms over a floor of 10.0, all 192 billion elements were right, and all five promises held.

| | Measured | Target |
|---|--:|--:|
| Gray link: rerouted; ratio | 21 ms; 1.003 | 200 ms; 1.02 |
| Sick leaf: rerouted; ratio | 30 ms; 1.104 | 200 ms; 1.15 |
| Time, s | 316, 285, 275 | 300: met at the median, **missed** by the first run |
| CPU, s | 9,420, 8,760, 8,400 | |
| Peak memory, GiB | 15.6 in each | 20 |

The margin on time is 5% at the median, which is less than the runs differ by.

At `0aa2529` (report: `sim-corvane.json`, without its figures for each link) the ratios were 1.003 and 1.106, and it missed both limits:
20.6 GiB, and 10 minutes with other work on the machine for half of them. Its 11,000 CPU seconds would have taken 5.7 minutes with perfect use of
32 cores, and it used 18. The profile was flat and all cache misses: 9% went to finding a piece's place in its plan, and no other function had over 5%.
[simulator-speed.md](simulator-speed.md) says what was done about that.

### Against the full simulator

`scripts/validate-model --steps 13`, which chooses each model by the rule that chooses Corvane's:

| Scenario | As | Twin, ms | Ratio |
|---|---|--:|--:|
| `gray-link` | model | 181.1 | 1.032 |
| | every byte | 176.4 | 1.047 |
| `sick-switch` | model | 190.4 | 1.134 |
| | every byte | 193.4 | 1.123 |

Against real processes (go-back-N, medians of the sweeps (`faults-one-plan`)) the model's ratios are within 3%: 1.036 against 1.029, and 1.133
against 1.11. Its twin is 8% fast on `gray-link`, where they take 196 ms, but **18% fast on `sick-switch`**, where they take about 232. That misses
the 10% wanted. The full simulator is nearly as far off, so the likely cause is that 192 ranks share 32 cores, and the simulator charged nothing for computing.
The model [now does](model-costs.md).

### 32,768 ranks

A spine would need 1,024 ports, and the shipped switch has 128. A wider switch for the simulator alone would
not be the shipped one. Instead each spine stands for one switch on each rail, as large rail fabrics are
built. The job's traffic never leaves its rail, so that is non-blocking for it, and hosts are told so.

No engine holds or scans anything for each rank. The one scan, of who should log a re-plan or a failure, now
stops after a server's worth. A planner still has a seat for each *server*, and a root a flow to each group.

`corvane-32768.toml` has 8 buckets, and had 5 steps. Its first run took 3,140 CPU seconds and 49 GiB
(report: `sim-corvane-32768.json`, without its figures for each link). Every rank had left the gray link after
17 ms, all 67 billion elements were right, and the one settled step took 1.031 times the twin's one timed step.

**That ratio was weak evidence.** Fault-free steps took from 3.14 to 3.48 ms, which is three times the floor, and queues
dropped 1.7 million frames. The likely cause: a bucket has 256 chunks, so only 256 ranks were its roots, and each
took a partial sum from 127 other groups.

So beyond 32 groups the planner now has a third level (`plan/regions.rs`). On one rail of that job, which is 4,096 servers of one NIC with an
eighth of each bucket, a fault-free step went from 2.27 to 1.32 ms over a floor of 1.0, and queue drops from 50,032 to none. With 32 groups and two
levels it takes 1.25. Cutting roots finer would instead have multiplied every server's messages. `ordered` sums of such jobs have a new order.

The whole job, three times at `d8cfdf5` on the same idle 32-core AMD EPYC, again with equal virtual times:

| | First run, two levels | At `d8cfdf5` |
|---|--:|--:|
| Fault-free steps, ms (the floor is 1.05) | 3.14 to 3.48 | 1.66 to 1.73 |
| Queue drops | 1.7 million | 0 |
| Gray link: rerouted; ratio | 17 ms; 1.031 | 22 ms; 1.035 |
| Time, s | | 94, 88, 85 |
| CPU, s | 3,140 | 2,710, 2,540, 2,450 |
| Peak memory, GiB | 49 | 38.9, 39.0, 38.9 |

All 67 billion elements were right, and all five promises held. The ratio is above the 1.02 that Corvane's gray link is held to, and still rests on one
settled step, where fault-free steps differ by 5%. The scenario now has 8 steps: two timed before the fault, and three after the one that it hits.
