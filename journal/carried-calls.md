# Small calls that need no plan

[The last section](#the-promise-comes-back) has today's design. Those before it describe the three hops that it replaced.

## The problem

An all-reduce of 4 KiB took four to seven times Open MPI's time from Rust. It was six hops among four servers: inputs up, the sum down, votes up, a proposal, its acceptance, and the commit.
On [500 machines](where-the-time-goes.md) the commit was 53% of such a call. [A profile](calm-turns.md) had shown that most of the work is paid for each message, so to skip the planner alone would gain a sixth.

## The design

A call whose result is 8 KiB or less is *carried*. A rank's input is its vote, each rank adds its children's inputs to its own, and the root's sum goes out with the proposal and the commit.
The tree, the witnesses, the rounds of Paxos and the arbiter are as they were.

That leaves one question: what of a rank that learns of a commit, and has not had the result? The root may have died between its witnesses and the rest. [The first design](outcome-protocol.md#options) rejected this protocol for that reason.

| Option | Verdict |
|---|---|
| It fetches the result from a decider | Not built. A decider could accept a round to commit only once it had the result, so a root that reaches only the store would stall the rounds: its promise opposes a failure, and nobody can second the commit. And a rank that is cut off after its input has left would be fenced, where it used to get a plain failure |
| **The result is the proposal's value, and goes with all evidence of it** | Chosen. Commit messages, evidence, motions and closes carry it, by the network or by the log. No rule of settling changes, and nobody is fenced for want of a result |

The price is payload in the log after a failure, which must be bounded. Only the results that some member may lack are carried, so each vote says how far behind its subtree is.

| How far a member may be behind | |
|---|---|
| Not at all | The simplest: one result, and no message can overtake it. But asynchronous calls would run one at a time |
| Any number of calls that fit 16 KiB, and the last 16 KiB always go along | Nothing more on the wire. But a loop of blocking calls would put 16 KiB in each entry for 4,096 readers, where one result will do |
| **The same, with the lag in the vote and the result** | Chosen. It is one byte |

### The wait for the root

A member that has not voted can prove by itself that a call has failed. It used to be that nobody voted for an all-reduce before all had made it. Now every rank that is waiting has voted, so
if most of the deciders are lost meanwhile, the rest are in doubt. With etcd, the first of two ranks is most of them. No protocol of three hops can avoid that: a rank cannot tell a root that died before the call from one that committed it and then died.

Broadcasts already had this problem, and two witnesses save their votes for them until the root says that it has made the call. Carried calls do the same. That costs a hop when the root is last, which in a tight loop it always is.
So the witnesses skip the wait once 16 commits have come under 1 ms apart, and the root then speaks only when that time is up. A step's few small calls are thus as safe as a broadcast was, and a tight loop is in mid-commit all the time, as it mostly was before.

At first they skipped it after any commit. A test then showed the commonest case of all: two ranks of three finish a barrier and leave, and the third, which calls again at once, is fenced where it should get a plain failure.

### Other choices

- **Every collective but the all-to-all.** The root makes one result, and each member takes its own part. So a reduce-scatter is an all-reduce, and the rest is 60 lines. A barrier is a vote and nothing else.
- **Four servers** have three deciders, and the fourth heard from the root a hop late. A witness now tells it too.
- **Two hops,** in which every decider sums, gained nothing over three in a spike on bare sockets, and would have changed the arbiter's rules.
- **The messages still go through the router and the transport.** They fail over as all others do, and the detector counts their frames.

### Asynchronous calls

A small asynchronous call takes one turn on its caller's thread, which saves waking the engine's thread to send it. If that caller was back within 250 µs the last time, the thread is left parked. A callback wakes it. This was not timed against a build without it.

## Results

All between network namespaces on one shared machine, with a core for each rank and an MTU of 9,000. Times are in µs.

`graywire perf`, the medians of batches in each of two rounds, with the machine fairly quiet:

| All-reduce of 4 KiB | Before | Carried | Open MPI | Ratio |
|---|--:|--:|--:|--:|
| 4 x 1 | 104 to 113 | 60 to 67 | 27 to 31 | 2.2 |
| 2 x 8 | 173 to 664 | 95 to 103 | 60 to 70 | 1.5 |

`benchmarks/race/small.py` times each call by its slowest rank. These are the medians of each of three rounds on 4 x 1, with the machine's other cores overloaded:

| | Carried | Open MPI | Ratio of the middle rounds | p99, and Open MPI's |
|---|--:|--:|--:|--:|
| All-reduce of 4 KiB | 98 to 131 | 45 to 47 | 2.9 | 1,496; 211 |
| Barrier | 82 to 97 | 44 to 48 | 1.9 | 320; 155 |
| Broadcast of 4 KiB | 107 to 123 | 31 to 33 | 3.9 | 401; 136 |
| One asynchronous all-reduce of 4 KiB | 132 to 141 | 66 to 69 | 2.0 | 455; 193 |
| Eight of 4 bytes | 477 to 587 | 254 to 270 | 2.0 | 948; 468 |
| All-reduce of 8,192 bytes | 131 to 191 | 75 to 82 | 2.0 | 564; 190 |
| Of 8,448, which is planned | 210 to 274 | 79 to 86 | 2.9 | 529; 209 |

**So the aim of 2.5 times is met on a quiet machine, and missed on a busy one.** On 2 x 8 that run was too noisy to use: the rounds of a barrier took 82, 294 and 2,650, against 29 to 37, and the all-reduce 117 to 271 against 67 to 73.

In the simulator, with links of 100 Gbit/s and 5 µs, and detection off, 4 KiB takes:

| Servers x ranks | 4 x 2 | 64 x 8 | 512 x 8 |
|---|--:|--:|--:|
| Before | 96 | 231 | 277 |
| Carried | 53 | 130 | 162 |

**At 512 servers ten hops of the network have become six, where the aim was four.** For fewer, the witnesses would send to hundreds of servers each, and by estimate so many sends in a row cost more than a hop.

The first simulated step that a fault strikes took 5.1 ms for a dead NIC (10.1 before), 16.5 when large frames are lost (27.8), and 44 for a black hole of the MTU (59). A run with a link that is 20 ms late got slower, from 165 to 180 ms.

## The model check

`crates/engine/tests/model/carried.rs` runs the shipped `Participant` with carried calls, alone and mixed with planned ones: overlapping calls, unruly callers, restarts, an arbiter, a store that forgets, and three to nine deciders.
It has two more properties. Whoever learns that a call has been proposed has its result, and nobody is given another call's, epoch's or roster's. It catches five planted bugs:
evidence, a close or a motion that leaves the results out, a lag that is always zero, and a result that outlives its epoch.

## What went wrong

- **The campaign ruled 1 seed in 400 needlessly fenced.** In each, most deciders were lost after a rank had voted. The judge takes `Held` for the vote, and that was at first reported when the result came.
- **Three tests of the 15% failed, though they make no small call.** The simulator's first call, which finds the step, had moved the ranks' starts by microseconds, and the fourth server's early commit moved them again. [Those tests pass by their seeds](changed-tests.md#with-carried-calls).

## The promise comes back

Three hops had widened limit 3 of [the guarantees](../docs/guarantees.md). At `7b8df9d9` nobody was fenced in an all-reduce that some rank had never made, however many deciders were lost.
With inputs for votes, a rank was fenced if most deciders were lost between two calls of a tight loop, or while the root waited for a straggler. The campaign's judge had to allow that.

### No design keeps both

Take a rank X that has made the call, has heard nothing since, and can reach no decider. The old promise has X told that the call failed. So no rank may return OK unless X has sent something more,
and X may send that only once it knows that all have called, or it would be in doubt for a call that some rank never made. That is two hops from the last call. A rank that returned OK on those votes alone could be lost at once,
and the rest could not tell that from its never having voted. So most of the deciders must know of all the votes first, which is a third hop.

| Design | Hops among four servers | Messages | Verdict |
|---|--:|--:|---|
| The input is the vote | 3 | 9 | Breaks the promise. [The patch](carried-calls-three-hops.patch) brings it back |
| The same, and a vote is withdrawn after 1 ms | 3 | 9 | Shortens the doubt beside a straggler, and leaves it in a loop. Not built |
| Only deciders wait for the result, and all of them must accept | 3 or 4 | | Unsound: a majority that has accepted must commit, while a decider that it cannot reach fails the call. Not built |
| Inputs to all, votes to all deciders, acceptances to all | 3 | 30 | The least that the argument allows. A message costs its sender 7 µs and a hop about 18, so it would be no quicker, and the root's proposal would no longer count as its acceptance. Not built |
| **Parts up, the result down, and the usual commit** | 5 | 15 | Chosen |
| The same, but up to four servers exchange their parts | 4 | 21 | No clear gain. [The patch](carried-calls-exchange.patch) has it |

So `outcome/` and its model check are again those of `9fe4f9d0`, and no result goes into the log. A broadcast or a scatter from the first member skips the way up, since its result shows that the root has called.
One from another member is planned, as is one with no data: a plan takes fewer hops for those, and lets two ranks that name different roots find that out while the first member is away.
At most 32 KiB of results are between their start and their commit, because their messages pass all others.

The campaign again sees the difference. With [a barrier that votes at once](../lab/sim/planted/barrier-votes-at-once.patch), seeds 395 and 1,228 of the first 4,000 are ruled needlessly fenced.

### What it costs

`graywire perf`, 4 KiB, in µs. The figures are medians of rounds in turn, on 16 cores of an EPYC whose other cores were busy.

| | The input is the vote | Up and down | Open MPI |
|---|--:|--:|--:|
| 4 x 1 | 80 | 119 | 31 |
| 2 x 8 | 83 | 129 | 72 |

On a slower EPYC, with the exchange and beside the other shape's race, 4 x 1 went from 189 to 240 (Open MPI: 42), and 2 x 8 from 202 to 265 (77).

We expected the exchange to gain a fifth. In three races it took 130 against 122 and 144 against 149 on 4 x 1, and 116 against 126 on 3 x 1: the witness that returns last has five datagrams to send in a row.
It also moved the timing of some tests. Between two servers the arbiter's trials met too few contests, and among more, seed 65,104,788 of `--forgetful` gave two causes for one failure, which looks like [X4906](bugs/X4906-two-rare-seeds-with-a-store-that-forgets.md) and was not traced.

A trace of every turn shows where the 108 µs of a call up and down go. A turn spends 2.7 µs reading, 1.6 in the engine, 0.5 reporting, and **7 for each datagram that it sends,** nearly all in the kernel's veth and bridge.
The path through one call has ten sends in a row. Open MPI's has two, at the same price.

The mean is a quarter above that median. The probes' trains make about 12 µs of it. We blamed the rest on the timer that a caller sets each millisecond, and [had the engine's thread set it](carried-calls-reminder.patch).
That showed in no race. Alone, the timer costs its core 8 µs a millisecond, and the thread's wake-ups cost 11 unless it has a core of its own. It was not kept.

## What is left

- **4 x 1 misses 2.5 times Open MPI,** and would with an engine that cost nothing: ten sends in a row and five readings come to 84 µs, beside an aim of 78.
- **512 servers take ten hops of the network again.** Fewer would need each speaker to send to hundreds.
- **The step at 8 KiB.** The limit could depend on the root's fan-in.
- **Not measured:** small calls beside a large one, and ranks that sleep.
