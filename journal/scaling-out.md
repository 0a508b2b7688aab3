# From one machine to 133

**The problem.** Run 4,096 ranks as real processes, on virtual machines whose network is a mesh of TCP tunnels.
The results are in [docs/clusters.md](../docs/internals/clusters.md). No run gave a wrong element. Each figure below is from a
single run on machines that we did not have to ourselves. There were two attempts. The first, told first, missed its
times and needed two settings changed; [the second](#the-second-attempt) mended the system instead. [A third](promises-at-size.md) came later.

## The cost is packets

512 ranks on 8 machines at 4 Mbit/s took 60% of 64 cores, and each tunnel 86% of one. A switch woke every
millisecond and sent each port a datagram, however little was in it. **Wrong guess:** that slower links would
be cheaper. At 4,096 ranks, 1 Mbit/s cost about as much CPU as 4, and stalled as long.

Now a slow link's frames are gathered for the time of 4 KiB, at most 8 ms, and a NIC runs twice that ahead. A
frame on such a link is *late* 5 ms after its batch would have gone, up to 12 ms after it was due. The batching
is in every reroute time and commit latency here. We tried 4 ms first; 8 ms came with other changes, so we
cannot say what it gained alone.

## Stalls look like death

Traffic between two machines stops for 0.2 to 1 s, about once a second somewhere among 133. On 8 machines
most stalls were at one that ran etcd, and a run with etcd and the logs in memory had none.

| At 4,096 ranks | False reroutes: twin, run |
|---|---|
| Receipts alone | 346, 219 |
| And `grace = "1500ms"` | 1, 7 |
| And an excuse that lasts until the stale reports have crossed the wire | 0, 0 |

A stall in one direction can be told from a dead link, since a frame that a fault takes is never handed to
the carrier: hence *receipts* in the envelope. A host that hears nothing cannot tell a stall from a dead leaf,
so that is a setting, off by default. It changes the system and not the judge, but it does give up leaving a
dead switch within 200 ms. Without it, 512 ranks on 21 machines had 14 false reroutes. The 4,096-rank run that
lost a machine came before the last row: it had no false reroute, but inherits its twin's one.

## What only churn at this size showed

A fault-free twin with about four links a second leaving service failed a step, fenced every rank that we
looked at, and had not recovered after 50 s. We found three causes by reading its log, and fixed them together.

1. **Re-plans starved the calls.** Calls wait while a new plan is agreed, and the root began the next round as
   soon as one ended. One call waited about 13 s to be planned. Now the root lets a plan's first call end first.
2. **Ranks stampeded the store.** They take turns in slots of 5 ms, twice as many in each, and every write goes
   to 4,096 watchers. Slots now grow with the job, as far as the deadline allows; accusers in a large job take
   turns too, and stop at 64. We also raised the scenario's deadline from 20 s to 60 s, which the longer slots
   need; no step has taken over 15 s since. After the loss of a machine, 4,064 ranks failed the step and none was
   fenced. **Not retested:** a deadline that expires at this size. Ranks that are fenced still all write.
3. **The coordinator flooded its own machine,** which held rank 0. Each link that left service had every switch's
   counters sent to it. Now only that leaf's machine is asked, and spare machines come first in the list.

etcd also took 275,000 connections from 8,192 clients: one whose ping took 100 ms dialled again, which made
pings slower. Patience now follows the store's recent answers. The next pair of runs made 94,000, the stampede
included, and start-up has since been 1.2 to 1.5 s where it was 5.9 and 6.6 s.

## One spine was the slowest part

With no false reroute at all, steps still took 4 to 14 s. We blamed the stalls, until one spine's machine showed
3 million datagrams dropped at its socket. 128 idle uplinks are 3.2 million probes a second, too many for one
slow core. A spine with over 64 ports now sends probes as trains, as the simulator does: it takes 11 to 18% of a
core, and steps take 3.7 s. Access links still carry every probe. A train that the *carrier* loses is counted
as one missed frame, so the rest of it would look like wire loss.

## News took nine hops

Verdicts spread by doubling distances: 82 to 126 ms from the first rank to the last among 64 servers, on
overloaded machines. Shortcuts in base nine, one digit for each rank of a server, make 512 servers three hops.
It now takes 37 to 47 ms among 64 servers and 103 to 145 ms among 512, which is still most of the time to leave
a dead link.

## What the first attempt missed

Its reports are `benchmarks/reports/scale-first-*.json`. The deadline was 60 s, and `grace` 1.5 s.

| Ranks | 64 | 512 | 4,096 |
|---|---|---|---|
| Start-up | 0.09 s | 0.26 s | 1.5 s |
| Commit, median | 21 ms | 66 ms | 105 ms |
| Communication over the floor | 1.40 | 1.72 | 1.67 |
| Rerouted: 0.5% loss | **266 ms**, 5,117 frames | **236 ms**, 5,891 | **338 ms**, 8,494 |
| 5% loss | 131 ms, 3,018 | 125 ms, 4,449 | 195 ms, 7,023 |
| Dead link | 104 ms, 1,055 | 104 ms, 1,291 | 193 ms, 1,154 |
| Sick leaf | 70 ms, 880 | 83 ms, 1,562 | 174 ms, 3,565 |
| Communication after the first fault, and the last | 1.04, 1.22 | **1.43, 1.45** | **1.44, 1.38** |
| Time lost to a machine that was off for 8 s | not run | 11.9 s | 12.9 s |
| Frames that the machines lost | 0.006% | 0.011% | 0.051% |
| Longest stall | 0.33 s | 1.66 s | 1.01 s |

- **0.5% loss takes 236 to 338 ms to leave,** and took 469 and 688 ms in earlier runs. A full link of 4 Mbit/s
  carries under 2,000 frames a second, small probes included, so the first loss alone takes about 100 ms. One
  run of 256 ranks made it in 189 ms, and the next took 374.
- **One lost link costs 1.4x at 512 and 4,096 ranks,** and 1.04x at 64. This is not the machines: the simulator gives
  1.50 for 512 ranks and says that P3 is broken. Nor is it the balance, since the busiest server moves only 7% more
  bytes; nor drops, since queues of 256 frames drop nothing and give 1.73. Static striping gives 1.64, and ordered
  sums 1.65. One group of 32 servers gives 1.015 and two groups of 8 give 1.049.

  Most of the cause was found after the machines were given back. In a large group the roots hardly affect the bytes, so
  the solver moved nearly all of them to even out a trifle, and the uneven cut pipelined badly. Simulated, at 512
  ranks with one bucket and a twin of 3,159 ms:

  | | One link out | Three links of one group |
  |---|---|---|
  | As run above | 4,471 | |
  | No re-plan of owners or roots | 3,439 | |
  | **Even roots unless that costs 1% in bytes** | 3,153 | **4,224** |
  | The same with 4% | | 3,306, but it fails the planner's tests of balance |
  | 1%, and more rounds when the cut is uneven | | 3,858, with 875 drops |

  The row in bold was kept for a while. It was only part of a cure: with the scenario's small second bucket too, it takes
  about 1.5 to 1.21, and four groups of 16 from 1.16 to 1.18. [large-groups.md](large-groups.md) has the rest. To reproduce:

      graywire sim scenarios/4096-ranks.toml --set fabric.servers=64 --set job.steps=4 \
          --set 'event=[{at="1s", target="s5.n5", kind="loss", rate=1.0}]'

- **The machines never kept up** by the report's standard, which one switch missing 1 frame in 10,000 fails. At
  4,096 ranks 36 of 132 did not meet it, though only 1 payload frame in 80,000 was late.
- **Two settings were changed after runs failed:** the deadline, from 20 s to 60 s, and `grace`. So these runs do
  not show P2 at a 20 s deadline, nor P4 at the default settings; both failed there.

## The second attempt

### A busy rank woke a thousand times a second

The switches had learned to batch a slow link's frames, but a busy rank still looked at its input every millisecond, and each time
sent the one frame that had room. 128 ranks at 4 Mbit/s, the four runs side by side:

| A busy rank dozes for | Processor seconds | Step |
|---|---|---|
| 1 ms, as it was | 132 | 2,906 ms |
| 1 ms, with pips and bulletins | 132 | 2,835 ms |
| Half a batch, 4 ms | 89 | 2,896 ms |
| **A batch, 8 ms** | **80** | 2,845 ms |

It can add a batch to each hop of a verdict, which bulletins more than repay. What is left of the profile is flat; the switches are a quarter.

**Wrong guess:** that this was why 512 ranks had never finished on one machine. The unchanged code kept up at the first try once
the machine was quiet.

### Telling a stall from a death

| Option | |
|---|---|
| Be told: `grace` | The first attempt. It delays every dead leaf and spine by as much, and must be guessed before the run |
| A host whose NICs all fall silent together excuses them | Not built. Stalls are mostly between *two* machines, so one NIC is silent and seven are not |
| Lengthen the lease by the stalls seen | There already. But one link sees a stall once in many minutes, and that one is the false reroute |
| Ask the leaf's other hosts whether they hear it | Not built. It takes two hops of up to 45 ms inside a lease of 140, and fails when the leaf's whole machine stalls |
| **Make the carrier audible** | Chosen |

A real cable never stalls, so the question is only whether the *emulated* one is being carried. A switch's machine now always sends each neighbour
something: an empty envelope if the link has nothing, and a *beacon* from the agent if the switch has stopped going round its loop. Silence with
those is the link's or the switch's, and counts as it always did. Silence without them is the carrier's, and does not count for up to 3 s. Neither says
anything of the fault schedule. `grace` is gone.

Four machines, 32 ranks, and five partitions and pauses of about a second imposed from outside: 30 false reroutes in the scenario's run before, and none after.
A killed leaf is noticed by its hosts after 145 ms, as before. The price is that the switches of a machine that is really lost are left after 3.2 s.

### Leaving 0.5% in time

The 338 ms were 212 to convict and 126 to tell everyone.

- **To convict** takes frames, which [pips](detector.md#pips) supply.
- **To tell everyone** took three hops from host to host, each behind a NIC's lead and a switch's queue. A leaf now also sends a *bulletin* that spines and
  leaves copy to all hosts. It needs eight bytes in the switch, since nothing is acknowledged: the hosts' gossip goes on behind it, and is what is relied on.

| Not built | Why |
|---|---|
| The leaf drops payload for a sick link, and answers its sender | It turns 0.5% loss into 100% until the answer comes, and tells only those who are sending |
| Tell the link's likely senders first | Any rank may be the next to send, and P3 is read as all of them |
| A host starts the bulletin | It would serve a dead leaf too, but costs two more hops, and every host of a leaf would send one |

Simulated, 64 ranks at 4 Mbit/s, 0.5% on the way down in mid-step, 24 seeds: the median fell from 320 ms to 114, and those over 200 ms from 22 to 1. As 256 real
processes on one machine, 30 of 32 onsets were left within 200 ms: the median was 110, the worst 244, and the news took 15 to 33 ms of it. The tail is the
wait for a first loss, 38 ms on average at some 5,300 frames a second, and only more than 2% of a full link would shorten it.

### A deadline of 20 s

20 s leaves 800 ms to settle in, and slots of 16 ms. If a write takes longer than a few slots to be seen, every rank writes before it hears that it need not,
and each entry goes to 4,096 watchers. We gave the simulator's store a latency, 8 ms for each new entry and 0.1 ms for each request, and paused one rank
of 4,096 past the deadline. Ranks fenced that should not have been:

| The store's latency | 60 ms | 120 ms | 200 ms | 300 ms |
|---|---|---|---|---|
| An entry for each rank that freezes | 0 | 4,095, and 4,098 entries | | |
| One for each *vote*, whoever casts it | 0 | 0, and 6 entries | 2,123 | 4,095 |
| And close early if the first vote came late | 0 | 0 | 94 | 2,573 |
| **And longer turns beyond the first 256 members** | 0 | 0 | 0 | 0 |

With the root's whole server paused, the last row holds to 200 ms, and fences 24 ranks at 250. The store's model was a patch for this trial, and is not kept.

### What the machines then showed, and the worse runs

[docs/clusters.md](../docs/internals/clusters.md) has the results. At the first try, with the original 20 s and no `grace`, five runs of 4,096 ranks (a twin and four
scenarios) made no false reroute through stalls of up to 0.5 s, and fenced nobody. They took 556 cores, where the first attempt had over a thousand.

- **512 ranks on 69 machines of two cores** ran at 2.30 times the floor, with 6% of payload late, though the busiest that we sampled was 57% busy. Every reroute
  was within 125 ms and none was false, but its ratios of 0.80 to 0.94 say only that its twin was slower still. The published column is a second run, on
  machines of eight cores. Both are in `benchmarks/reports`.
- **Two runs never began,** at 512 ranks, since each was started on the port of a coordinator that had not yet closed. They were the onsets and the
  deadline, and were made at 4,096 only.
- **The JSON reports of the last six runs were lost** with machine 0, which we gave back before seeing that its files had not been copied. What is committed is the table
  that every machine printed, and the figures that had been read from the JSON. A repeat would have cost more machine time than was left.
- **512 ranks on one machine** ran the four faults four times. The first kept up, and cost 1.22 to 1.28 under the old planner. The second is the one published. The last two,
  at `7a02e89`, had a third of the machine's work done by others and did not keep up: reroutes within 178 ms, none false, and ratios up to 1.45.

Still missed:

- **A quarter of the onsets of 0.5% at 4,096 ranks took 205 to 228 ms.** Those four were convicted after 152 to 181 ms.
- **A dead leaf takes 401 ms at 4,096 ranks,** and took 250 at 32 on small machines; at 400 Mbit/s on one machine it takes 161. Of the 401, 255 are 32 hosts' separate verdicts going
  from host to host. A bulletin from the spines, which lose the leaf at about the same time, is the next thing to try.
- **The machines did not keep up** at 512 or 4,096 ranks, by a standard that one late or lossy switch fails, so P3 is not judged there.
