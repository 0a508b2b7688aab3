# Small calls that ride on the votes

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

## What is left

- **The cost of a message and of a turn.** A call of four ranks is still about 480,000 instructions, from 556,000, and the profile is flat. The driver's turn and the hops through shared memory are as they were.
- **The scenarios' first call is still planned,** which is not the product's path. Carry it, and find out why the three tests of the 15% then fail.
- **The step at 8 KiB.** The limit could depend on the root's fan-in.
- **A root that leaves could say farewell,** so that the rest of a tight loop fail plainly and are not fenced.
- **Not measured:** small calls beside a large one, ranks that sleep, and calls through PyTorch. The commit of a large step's buckets is unchanged.
- **Not run:** the model check's two long, ignored tests.
