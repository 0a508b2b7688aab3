# From one machine to 133

**The problem.** Run 4,096 ranks as real processes, on virtual machines whose network is a mesh of TCP tunnels.
The results are in [docs/clusters.md](../docs/clusters.md). No run gave a wrong element. Each figure below is from a
single run on machines that we did not have to ourselves.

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

## Misses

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

  The row in bold is what ships. It is only part of a cure: with the scenario's small second bucket too, it takes
  about 1.5 to 1.21, and four groups of 16 from 1.16 to 1.18. It has not been run across machines. To reproduce:

      graywire sim scenarios/4096-ranks.toml --set fabric.servers=64 --set job.steps=4 \
          --set 'event=[{at="1s", target="s5.n5", kind="loss", rate=1.0}]'

- **The machines never kept up** by the report's standard, which one switch missing 1 frame in 10,000 fails. At
  4,096 ranks 36 of 132 did not meet it, though only 1 payload frame in 80,000 was late.
- **Two settings were changed after runs failed:** the deadline, from 20 s to 60 s, and `grace`. So these runs do
  not show P2 at a 20 s deadline, nor P4 at the default settings; both failed there, and were not tried again.
