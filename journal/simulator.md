# The simulator, the judge and the campaign

CPU times here were taken on a 32-core machine under a load of 30 to 250, so they are high. Virtual
times do not depend on load.

## Rounds instead of one queue of events

`gray-link` moves half a million frames and 2 GB of payload a step, and the campaign needs 100,000 runs.
A single queue of events would put every frame through a heap, on one core.

Nothing arrives sooner than one link delay after it is sent. So time advances in rounds of that length:
all switches, then all servers, each on any thread, with frames changing hands between rounds. Every
part has its own random stream, and a test checks that one thread and four give equal recordings. Only
this design was built.

What it approximates: a busy host wakes once for eight frames; the store and the scenario's events wait
for the end of a round (at most 1 ms); computing takes no time. A step of `gray-link` costs 5 to 7 CPU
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
581,170 failed and 23,714 were fenced, in 1,600 CPU seconds. Not drawn: send and receive, calls that
disagree, draining, faults before the first join, and a kill between two outputs of one wake-up.

`scripts/planted-bugs` patches a copy of the tree, so no build carries a switch for a bug.

| Planted | Seeds of the first 1,000 that caught it |
|---|---|
| A late copy of a chunk is added again | 2 |
| A voter takes a timeout for failure | 18 |
| A voter freezes less than it voted | 67 |
| A stale epoch's letters are accepted | 33 |
| A barrier relies on votes alone | 3 |

## 4,096 ranks of 2 GB

That is 8 TB of inputs and about 750 million frames a step. Tracking contributions instead of payload
would save the bytes, but not the 180 million messages (by count from the plan), and it would run an
executor that is not shipped. It was not built.

Instead `graywire sim` runs a *scale model*, and says so: all the ranks, switches and events, with real,
checked payload, but with buffers and link rates divided alike. Pieces shrink down to 2 KB, and beyond
that buckets are merged. Against the full simulator (14 steps):

| Scenario | Divided by | Twin, ms | Settled ratio | Rerouted, ms | CPU s |
|---|---|---|---|---|---|
| `gray-link` | 1 | 180.3 | 1.047 | 34 | 139 |
| | 4 | 187.3 | 1.024 | 47 | 42 |
| | 16 | 198.5 | 1.054 | 62 | 20 |
| `sick-switch` | 1 | 213.6 | 1.108 | 28 | 168 |
| | 4 | 227.4 | 1.116 | 23 | 92 |

So a model is up to 10% slow there. It has not been compared with real processes. The grain was chosen on
64 of Corvane's servers, with one gray link (the floor is 9.8 ms):

| Divided by | Least piece | Buckets merged | Twin, ms | Ratio | CPU s a step |
|---|---|---|---|---|---|
| 2,048 | 4 KB | 32 | 16.6 | 1.158 | 14 |
| 2,048 | **2 KB** | 16 | 17.2 | 1.039 | 20 |
| 2,048 | 1 KB | 8 | 21.2 | 1.057 | 39 |
| 512 | 4 KB | 8 | 14.7 | 1.031 | 55 |

Too few buckets leave no pipeline to hide a detour in, and with smaller pieces the headers dominate. The
wrong guess was that bytes would be the cost: it is messages, and the cache misses of visiting 4,096
engines.

`corvane.toml` is divided by 2,048. It took 2,630 CPU seconds (17 minutes on six threads of the loaded
machine) and 16.2 GiB, with a twin of four steps:

| Fault | Rerouted | Settled ratio | Target |
|---|---|---|---|
| Gray link | 34.5 ms | 1.112 | 1.02: **missed** |
| Sick leaf | 31.5 ms | 1.135 | 1.15 |

The twin took 18.3 ms over a floor of 10.0. Links so slow carry few frames, so it is idle probes that find
the loss; real links would show it sooner.

**The model cannot settle the ratio at this size.** The first guess was that five buckets are too few to
spread the roots' work over sixteen groups: without any fault, NICs carried from 0.80 to 1.30 times the
median. But twice as many buckets (divided by 1,024; 27 GiB) gave a faster twin, 16.3 ms, and a worse
ratio, 1.197, which breaks P3. A better lead is that after the re-plan the median NIC of the *whole
fabric* carried 7.5% more bytes. The planner cuts every lane at the weak group's boundaries too, which
would make more and smaller pieces everywhere, and their headers count 128 times over in the model. That
is not proven; charging headers at their true share of the wire is the next thing to try. The 32,768-rank
fabric was not attempted.
