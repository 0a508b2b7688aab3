# The lab: running the fabric as real processes

Figures here are from a 32-core machine that other work kept at a load of 60 to 250. Counts and CPU times
mean something; wall-clock times are upper bounds. Where an option has no number, it was not built.

## Checking without disturbing what is timed

**The problem.** A step of `gray-link` is 32 MB on each of 64 ranks. Making 2 GB of fresh input and checking
2 GB of results is about a fifth of the run's CPU time (profile at `c566c78`), in a burst, and an emulator
that is short of CPU is slow. A rank that finishes first and starts checking would slow the last.

| Option | |
|---|---|
| Check after the run | Needs 48 GB of results, or gives up on checking every element |
| Check whenever a rank is done | The first ranks' checking lands in the last ranks' communication |
| A barrier in the library | It is a collective: it fails when a rank dies, and hides a straggler |
| **A barrier in the lab** | Chosen. It knows who is dead, paused or cut off, and does not wait for them |

Ranks meet when all calls have returned, and again when the chores are done. The chores share the compute
gap, and what they take beyond it is recorded as a *hold* and left out of `step_ms` and `seconds_lost`. A gap
that an event is timed from does not share: it follows the chores, so an idle link is as idle as the file says.

The barrier's one subtlety is a replacement process. It cannot join until the survivors have run into the
death, so they must not wait for it; but once it has joined they must. A rank's position therefore counts
the epoch first, a failed rank stands at the end of its old one, and a new process has no position at all.

**What it flatters.** A timed outage that overlaps a hold costs that much less in the report than it would
in life. On a machine that keeps up, holds are near zero.

**A wrong guess.** Chores first ran under `SCHED_IDLE`, so that a waking switch would preempt them at once, with
the rank's own thread joining in after 2 s. On a machine with no idle core such a thread hardly runs, and cannot be
given its priority back. With 512 ranks, 15 s saw two steps of about 2 s each, and three runs never got
as far as their first step. The order is now by weight alone: switches, ranks at nice 10, chores at 15.
The one run since did start. The cost to a quiet machine's timings has not been measured.

## Starved ranks

**The problem.** `machine_kept_up` looked at the switches alone, and ranks give way to those. In one sweep beside other
work, three seeds broke P3 and a twin that was 60% slow flattered seven more, all with "kept up".

Each rank now reads how long its threads waited for a processor during an attempt (`schedstat`), and its agent reads
what share of the machine's work meanwhile was not the job's. Short runs on 32 cores; the twin's figures:

| | Ranks waiting | Others' share | Product | Communication, ms |
|---|--:|--:|--:|--:|
| `gray-link`, nearly alone | 14% | 6% | 0.8% | 203 |
| with 3.5 cores of other work | 13% | 18% | 2.3% | 201 |
| and 4 spinning processes | 19% | 31% | 5.9% | 205 |
| and 12 | 41% | 54% | 22% | 279 |
| and 32 | 60% | 83% | 50% | 906 |
| `sick-switch` (192 ranks), alone | 16% | 0% | 0 | 241 |
| `compare` (32 ranks), with 3.5 cores of other work | 10% | 36% | 3.6% | 52 |

| Rule | |
|---|---|
| Waiting alone | A job waits for itself, and more so on fewer cores or with slower code. That would void the very runs that show it slow |
| Others' share alone | A small job on a large, half-idle machine would never count |
| **Their product, up to 5%** | Chosen. At 4 spinners the twin had hardly slowed, but the ratio read 1.078 against 1.028 |

Starvation turns a pass of P3 into `UNSURE`, and leaves a miss `BROKEN`, so no run passes that failed before. Switches that
fell behind leave P3's times unjudged as they always did, but the report no longer calls that "held". What other work
does to caches and memory bandwidth is not seen. Nor are a launched command's ranks measured.

## What a sweep's time goes on

Twenty seeds of every shipped fault under both transports take about an hour, and the guess was that much of it was the
lab's. It is not. On 32 cores no run had any hold, and starting, stopping and judging took 0.2 s for 32 ranks, 0.7 s for 64 and 1.2 s
for 192. `flapping` takes twice its 42 s under `graywire run` only because its twin is as long as itself.

| | Cores, on average | |
|---|--:|---|
| `gray-link`, `sick-switch` | 16 | Nearly all 32 while they communicate, so one at a time |
| `congestion` | 9.5 | Two at once for the count of reroutes; alone, in short pairs, for the cost of detection |
| `flapping` | 3.8 | Five at once, since its targets are a count and 20 s |
| A case of `compare` | 5.5 | Two at once was tried: 2 runs of 18 kept up. Only the four that wait to be given up on overlap |

So `benchmarks/faults/run` saves only on twins, which serve ten seeds and are cut short, and on those overlaps.

## One design for one machine and a thousand

One machine is the case of one agent, over the same authenticated TCP, so every test exercises the cluster's code.

- **Addresses are arithmetic.** A port for each rank and switch, counted from a base, needs no exchange at
  start-up, and a restarted process or agent is found where it was. Sockets inherited from the launcher would
  avoid any race for ports, but do not survive a command that closes its descriptors.
- **Alone, a run claims blocks of ports** by holding a listener on each. It first began its search at a random
  block; a test then found no 4,264 ports in a row beside a few scattered small runs. It now takes the lowest.
- **Agents get states, not commands**: "this event is in force". A restarted agent is simply told the present
  state, overlapping kills and pauses compose, and there is no message that could start a stranger's program.
- **Machine 0 is not replaceable.** Its record would have to be replicated, which buys the library nothing.

512 ranks under 16 agents on loopback, with etcd and `detection = "off"`, started in 0.74 s, survived a killed
rank, and gave all 16 the same report. It has not been run between real machines.

## Leaving nothing behind

A handler cannot tidy up after `SIGKILL`, so there is nothing to tidy. Children get a parent-death signal, which
kills stopped processes too. That does not reach grandchildren, so `launch` runs each command under a subreaper that kills its
descendants when a pipe closes. The store's file has no name. The control socket is abstract, found through
`/proc/net/unix`, and the kernel vouches for the user at both ends.

## Slow links were losing frames in the emulator

At 1 Mbit/s even 32 ranks reported `machine_kept_up: false`. It was not the machine. A NIC runs at least four frames
ahead of its link, and a chassis refused frames more than 20 ms ahead, which is under five frames there. The
limit is now at least 16 frames, and the same run keeps up.

## What an idle fabric costs

With switch detection, 64 idle ranks at 10 Mbit/s and their 12 switches used 2.7 cores under load, against 0.4
with detection off: 24,000 wake-ups a second in the ranks, and the probes themselves. That, not payload, is what
limits the ranks on one machine. Letting a switch on slow links sleep 3 ms in place of 1 saved 17% of a run's
CPU time, but made its frames late enough to fail `machine_kept_up`, so it was dropped.

**512 ranks with switch detection need a quiet machine.** They used 17 cores while steps were succeeding. Whenever their
neighbours left them fewer, leaves were starved past their leases, hosts left them, and steps timed out. With the machine to
themselves they keep up, at 698 ms a step against the simulator's 694; see [scaling-out.md](scaling-out.md).

## Chaos

`graywire chaos` draws small jobs with cross traffic and background loss, and about 25 strikes each. Three in eight
wait for `return N`, where the first rank to get its result is held until the strike has landed; five in twelve hit
rank 0 or its server; and one in four is followed by another, timed to land in the recovery.

| Commit | Seeds | Strikes | Calls | Failed | Fenced | Violations, or jobs unfinished |
|---|---|---|---|---|---|---|
| `2f04475` | 0 to 52 | 1,315 | 52,661 | 11,730 | 772 | 0 |

A second campaign, from seed 0 at `def55ad`, **did not pass**. No result was wrong in the violations that it showed, but:

- Seeds 32, 33 and 34 ran side by side, and in the same six seconds calls in all three returned up to 4.1 s after they were
  made, with a deadline of 1 s. Three unrelated jobs stalling together points at the machine, and ranks at nice 10 lose to
  any other load. That is an inference: the cause was not seen.
- In seed 42 `leaf0` died, with no message, and that ended the campaign. Seven more runs of the seed did not repeat it.
  The error now gives the exit status.
- Three of those seven broke a promise. In the one whose history was kept, a healthy rank was fenced: the record of a
  failure came 966 ms into a deadline of 1 s, where about 840 ms is usual, and ranks fence at 975 ms. So 135 ms of delay in the
  store or the scheduler is enough to break P2's letter at that deadline.

The fence is [mended](bugs/A5-failed-needs-the-store.md), and calls on a starved machine are [H2](bugs/H2-a-starved-rank-returns-late.md). Seed 42 has since run three times on a busy machine, with no promise broken.
`leaf0` [dies in just that way](bugs/K20-a-paused-leaf-dies-in-chaos.md) if the campaign's shell ends while it is paused, which is mended.

## A restarted rank's port

On some machines a campaign stopped because a restarted rank could not bind its port. **Wrong guess:** that a
process still starting held a copy of the old socket, so the rank should wait; waiting changed nothing. Those machines
hand out ephemeral ports from 16,384, exactly where runs looked for room, and another socket took the port while its
rank was dead. Runs now read that range from the kernel and keep clear of it.
