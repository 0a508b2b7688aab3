# The detector that hosts alone can run

This is the history of the first design. [probe-budget.md](probe-budget.md) tells what replaced it, and why.

`detection = "host"` is the rival that the switches must beat, and all that direct mode has. A host sees
whole paths, so a loss may be its own link's, the far link's, a spine's, a full queue's or a stalled
peer's. The work is in ruling out the other four.

Figures marked *model* come from `crates/probe/tests`, *sim* from `graywire sim`, and *real* from
`benchmarks/direct-links/measure.py`. The next four sections tell of the first version, and the rest of what became of it.

## Who judges, and on what

| Option | Outcome |
|---|---|
| Any host may accuse any link, and accusations are counted | Needs a place to count them, and one version per link among many judges. Not built |
| Convict on the transport's losses alone | The quickest, but overflow, reordering and a gray spine all look the same there. Not built |
| **Each NIC judges its own link; traffic only opens a trial, and probes decide it** | One writer for each verdict, and evidence whose circumstances are known |

Three witnesses on the same leaf echo the probes. The pooled losses must convict by the switches' own
`Score`, and every witness must have lost some; one clean witness acquits. A loss counts only if the next
echo vouches for it, by having left soon after, come back promptly and met no long queue. Small and
full-size probes are tried apart. Holds and return to service are the switches' `Standing`.

Time to reroute at 0.5% loss, median and worst of 20 seeds (sim, 8 servers of 3 NICs, 1 ms links):

| Small probes a second | Busy, go-back-N | Busy, selective | Idle |
|---|---|---|---|
| 48,000 | 127, 202 ms | 117, 153 ms | 88, 194 ms |
| **48,000, then 144,000 once a probe is lost** | 90, 140 ms | 93, 125 ms | 70, 163 ms |

Requiring every witness to lose two probes is what makes it slower than a switch, which took 33 ms on
`gray-link`. The published scenarios, one seed each (sim; `sick-switch` cut to 6 steps, `congestion` to 20
and `flapping` to 110):

| Scenario | Result |
|---|---|
| `dead-link` | Rerouted in 99 ms and, for the idle gray link, 68 ms |
| `sick-switch` | All 24 links left in 64 ms, and no other |
| `flapping` | One removal; back 1.2 s after the last flap |
| `congestion` | 153,972 queue drops and no reroute |

## A dead link or an absent peer

From one NIC these cannot be told apart, however many witnesses are asked: at the start of a job none of
them is running. Counting only witnesses that had answered before would miss a link that is dead from the
start, and with two servers would take a link out for every pause. So a silent scout *hails* a witness
through two other NICs of the two servers. Two answers, a grace apart, with no echo between, convict.
That takes 55 ms on a LAN and 96 ms on 1 ms links (model). A paused or partitioned server and a killed rank
took no link out, and a link that was dead from the start was left in 100 ms (sim).

## Sick spines

The first version rightly blamed no access link for a sick spine, and so did nothing. That handicapped it,
since real hosts change a flow label and are hashed elsewhere. Frames now carry a path number, which a flow
in trouble raises (sim, go-back-N, one seed):

| Fault | Before | After |
|---|---|---|
| An uplink loses 2% | ratio 1.98 | 1.00 |
| A spine loses 2% | ratio 2.19 | 1.00 |
| An uplink dies | the job stops | 0.25 s lost |

## An overloaded machine

`congestion` as real processes, at a load average near 480 on 32 cores, made 7 false reroutes and never
finished its first step. The symptoms were not recorded, but the design had two faults that virtual time
could not show. A switch's process that is descheduled for longer than the grace looks like a dead link.
And a trial whose probes were all doubtful never ended, and so fed the overload at full rate. Now the
grace is at least four times the worst recent stall, a blinded trial slows to a patrol, and a witness that
is behind gets one probe a round.

With the first two of those changes, a run at a load near 260 still made one false reroute, in its twin;
it has not been seen again and its cause is not known. Two more runs near 200 made none, and two were
stopped unfinished after 120 s. With all three, a run near 80 made none, and one near 170 convicted no link
but missed the 5 s deadline in three steps. A run with `detection=off` missed it twice at that load, so those
stalls are not the scout's. They are unexplained: two later runs that logged any flow busy for over a
second met no stall and logged nothing.

## Blaming the wrong link

In 186 of the campaign's first 100,000 seeds a host convicted its own link for a fault above the leaves, or on every
other link of its rail. We had called that unavoidable, and counted those seeds apart. Seed 67865 had no such
excuse. We first took it for the flooded uplinks. In fact one server was paused and the other delivered a few frames 30 ms late, so
all three jurors were NICs of that one, and their late echoes were counted as lost.

| Seeds 0 to 100,000 (sim) | Excused | Not excused |
|---|--:|--:|
| The first version | 186 | 1 |
| Jurors from different servers; a late echo voids the trial and lengthens the wait | 144 | 0 |
| **A mirror** | 0 | 0 |

No choice of witnesses helps a server that is alone under its leaf. But a leaf routes by address, so a probe that a NIC
addresses to *itself* comes straight back, having crossed that link and nothing else. The mirror needs no echo and no
corroboration, and the campaign now excuses nothing. A host with an RDMA NIC or a raw socket should be able to do
the same on a routed leaf. A UDP socket cannot, since the kernel turns the datagram round, so direct mode still has
witnesses, and the second row is the best guide to it.

| 0.5% loss; median and worst of 40 seeds (sim, 4 servers of 3 NICs, 1 ms links) | Mid-step | Idle |
|---|---|---|
| The first version | 71, 147 ms | 72, 141 ms |
| **The mirror** | 62, 100 ms | 53, 97 ms |
| The switch | 36, 52 ms | 41, 90 ms |

The mirror cannot say which direction loses. And it would vouch for a link whose leaf has lost every uplink, which
a lone server used to leave by a lucky mistake. So a second silence is kept, of the witnesses in other leaf groups,
asked through each spine in turn. It convicts if another NIC of this server reaches a witness that this one cannot.

## Direct mode at 0.5%

An audit found that this took 186 to 890 ms. Probes went singly, three in each 100 us that the timer could not keep,
because small frames to one peer shared a datagram and would have been lost as one. An idle NIC sent only heartbeats.

- Each probe now says how it must ride (`Carriage`), so a round of 32 is one system call and 32 chances of a loss.
- Jurors are examined one at a time. A healthy link is cleared by 1,400 probes and not 4,200.
- A NIC that loses a patrol's probe warns the witness, which doubles what a patrol is worth.
- A rank that has sent payload in the last 100 ms patrols with 4,800 probes a second, unless its traffic is ample.
  One that rests sends 32 in one train every 60 ms.

From the rule's being added until the last rank has left the link, either direction (real; 4 servers of 3 NICs in
namespaces, three jobs at once on 32 cores):

| | Onsets | Least | Median | 90% | Worst | Over 200 ms |
|---|--:|--:|--:|--:|--:|--:|
| 800 KB every 50 ms, before | 18 | 92 | 165 | 273 | 430 | 5 |
| **now** | 66 | 44 | 82 | 105 | 125 | 0 |
| 4 MB without a pause, now | 66 | 44 | 74 | 94 | 115 | 0 |
| No traffic, before | 2 | 2,937 | | | over 5,000 | 2 |
| **now** | 48 | 51 | 134 | 426 | 685 | 18 |

A shorter run on a later commit gave 92 ms without a pause (14 onsets, worst 152), 108 ms at rest (14, worst 183) for 0.86% of a core,
and 57 ms for a dead link (16, worst 65).

**A resting link cannot be held to 200 ms within 1% of a core.** A first loss within 120 ms, 99 times in 100, takes 7,700 probes
a second, and a resting NIC is party to about 1,100. On these virtual links, where the sender also pays for the routing:

| A resting rank (real) | Share of a core |
|---|--:|
| No detector | 0.08% |
| Heartbeats alone, every 25 ms (before) | 0.68% |
| **32 probes every 60 ms** | 0.64 to 0.76% |
| 48 every 60 ms | 0.92% |
| 64 every 100 ms | 0.71 to 0.97% |

Wake-ups were most of the old cost, so the patrol was had for nothing by making them rarer. We kept the margin for slower
machines. A rank that steps every 50 ms went from 6.3% of a core to between 9 and 11.5%.

Trains for every patrol were a mistake. A virtual link loses a train whole, and with such a router the median was 456 ms.
With a message for each probe it is 75 ms (36 onsets, worst 115). Only a resting rank still uses trains, and there it may take seconds.

## Queues that do not mark

Testing the faster trial against P4 showed that direct mode had never kept it. A queue that drains in under 2 ms does not make an
echo slow, so its drops were taken for the wire's. What tells them apart is that they stop with the traffic. A trial now only
*indicts*, and each juror must then lose a probe while both ends are quiet. If no quiet comes, the NIC *hushes* its transport, for at most 80 ms (now 160).

| Healthy links left in 5 s, of 8 (real, one run each) | 500 Mbit/s, 64 packets | 200 Mbit/s, 32 packets |
|---|--:|--:|
| Queue drops | 26,000 to 550,000 | 2 million |
| The first version | 2 | 4 |
| Confirmed while payload is quiet | 4 | 6 |
| Other NICs' trials count as traffic too | 0 | 5 |
| One small batch in flight to the whole jury | 0 | 1 |
| **And no full-size probes while small ones confirm** | 0 | 0 |

We had not expected the scouts to be the congestion: with every NIC hushed, their probes alone filled the queues. Confirming costs about
25 ms of the times above, which were 41 and 58 ms at the median without it. Five seconds are no proof of one reroute an hour, least of all
in the last column.

## Direct mode on a busy machine

The third audit saw 227 ms on a quiet machine, and 916 on a loaded one. We logged every trial's probes, with six ranks and eight
spinning processes on four cores. Gossip was a few milliseconds. The rest was this:

| Where the time went | What was done |
|---|---|
| A trial kept 48 probes in flight, and its confirmation 16. Each batch waited for two processes to get a core | A *sweep* keeps 128 in flight to each of two jurors, and sends without sleeping |
| An echo that took 2 ms was no evidence, though it had only waited for a core | Both ends date a frame by the kernel's clock, and the witness says how long it held it |
| Every probe tried both directions, at about 4 us a datagram | A trial tries the direction that lost, and the other shares datagrams |
| The innocent end's trial kept the sick NIC busy, and so not quiet | The accuser is examined last |
| Twelve losses were needed, since the quiet ones came on top | They count toward the eight |
| A hush ran out after 80 ms, and the next was 250 ms away | It may last 160 ms |
| A stall of 6 ms raised the alarm for a dead link, and the trial then slept 10 ms | The first echo wakes it |
| A step with over 100 ms of computing let the NIC rest | It stays at work for twice the second longest of its last eight pauses |
| A dead link's grace was four times the worst stall, for the sake of emulated switches | Once, where there are none |

Three guesses were wrong. The first version had the sweep and the kernel's dates, and was no better under load (medians of 148 and 344 ms): it slept
100 us between batches, and each sleep cost 2 ms. We took the kernel's dates for exact, but a sender is often preempted in mid-batch
by the very process that it woke, which made half of all probes seem to have queued. One prompt probe now speaks for the next 64. And
we expected much of sending trials as trains. It gave 124 ms against 148, in one noisy run, and a virtual link loses a train whole, so we did not keep it.

0.5% in either direction (real; 3 servers of 2 NICs unless said; 32 cores shared with other work; "before" is `8aef4b7`):

| | Load average | Onsets | Median | Worst | Over 200 ms |
|---|--:|--:|--:|--:|--:|
| 800 KB every 50 ms, before | 86 | 126 | 127 | 261 | 11 |
| beside it, all but the last two changes to the scout | 86 | 145 | 61 | 179 | 0 |
| **now** | 58 | 135 | 57 | 193 | 0 |
| 4 MB without a pause, **now** | 52 | 101 | 42 | 69 | 0 |
| Every 400 ms, 4 x 3, before | 51 | 70 | 181 | 390 | 31 |
| **now**, with a router that loses trains whole | 58 | 88 | 57 | 149 | 0 |
| Every 50 ms, on four cores with four spinning processes, before | 51 | 85 | 223 | 946 | 48 |
| all but the last two changes | 51 | 107 | 97 | 331 | 6 |
| **now** | 72 | 90 | 87 | 195 | 0 |
| Every 50 ms, beside three audits at once, all but the last change | over 125 | 103 | 85 | 731 | 18 |
| No traffic, 4 x 3, all but the last two changes | 51 | 134 | 132 | 908 | 52 |

The audit's own `direct-links` and `direct-busy`, side by side, in ms:

| Seeds | Load average | 0.5% | 5% | Dead |
|---|--:|---|---|---|
| 1 to 5, all but the last two changes | 73 to 116 | 39 to 118 | 22 to 74 | 54 to 106 |
| 6 to 11, three at once, all but the last change | 127 to 270 | 43 to 766; **15 of 24 over** | 82 to 613; **3 of 12** | 55 to 445; **9 of 36** |
| 6 to 11, one at a time, **now** | 49 to 65 | 47 to 115, of 24 | 20 to 97, of 12 | 53 to 82, of 36 |

So the promise needs a processor. A verdict takes some 3,000 datagrams, and a starved rank cannot send them in time.
The rest of the tail is chance: at 11,200 datagrams a second, one onset in 270 shows no loss for 100 ms.

**Cost.** The kernel is four fifths of a patrol's cost, so only fewer datagrams help. Traffic now stands in for up to three rounds, counted
in arrivals, since a train that arrives whole was one chance. A rank that steps every 50 ms took 8.2 and 9.8% of a core, against 10.5 and 9.0 before
and about 5 with no detector: little was gained, as the patrol also grew by a sixth. One that steps every 400 ms takes 5.7%, up from 2.3. An idle one
takes 0.7 to 0.8%, as before, and 0.99% in one run of twelve ranks on a loaded machine.

**Other tenants.** The kernel's dates also show a queue. A loss now confirms only if the next probe stood in queues for under 0.4 ms, and a trial whose delayed
probes are lost eight times as often as its prompt ones acquits. The sweep may fill a queue itself, so it goes on only while losses come singly.

| Healthy links left, of 6 (real, one run each) | Before | With the sweep | **And 8 probes at a time, and losses set against delay** |
|---|--:|--:|--:|
| 200 Mbit/s, 32 packets, a tenant sending 210 | 1 in 8 s | 0 in 8 s | 0 in 40 s |
| 100 Mbit/s, 16 packets, a tenant sending 90 | 6 in 15 s | 6 in 15 s | 0 in 40 s |
| The same queue and no tenant, under 4 MB without a pause | 3 in 15 s | 6 in 15 s | 0 in 40 s (7.6 million drops) |

The last step first made runs of ten losses unconvictable, since a run swallowed a whole batch and no prompt echo followed it. The last loss of a
run is now the one that counts, and a nudge is four probes. 2% in runs of ten takes 248 ms at the median, against 651 before.

## Resting or not

P3 says 200 ms "mid-step or idle", and an idle rank is to take under 1% of a core. In direct mode the two cannot both hold, so `watch_idle_links`
chooses. It does no more than keep the patrol of a working NIC going.

The default was also weaker than it need be. A NIC woke only when it sent a frame, and then patrolled at the usual pace for 120 ms. A rank that
calls before the others gets no help from their probes, and so by the odds would miss 0.5% about one time in thirty. Now any call wakes it, and it makes up the rounds
that it missed, up to 1,400 probes in 50 ms. In the model, a lone caller whose NIC carries nothing convicts within 100 ms in each of 40 seeds.

0.5%, either direction (real; 4 x 3; three or four jobs at once on a machine that others overloaded, and where an idle rank with no detector took 0.20% of a core and not 0.08):

| | Timed from | Load average | Onsets | Median | Worst | Over 200 ms | Idle, of a core |
|---|---|--:|--:|--:|--:|--:|--:|
| **Watched** | the onset | 20, 62 | 134 | 57, 66 | 126 | 0 | 12 to 14% |
| | | 87 | 118 | 77 | 245 | 3 | |
| Resting, and all ranks then call; before | the call | 20 | 24 | 56 | 194 | 0 | 1.2 to 1.7% |
| | | 74 | 110 | 81, 88 | 291 | 2 | |
| **now** | | 20, 62 | 52 | 64, 61 | 447 | 1 | 1.2 to 1.8% |
| | | 74 | 108 | 85, 87 | 211 | 3 | |
| **now**, a call of one element | | 62, 87 | 78 | 71, 81 | 227 | 1 | |
| Resting, and only the link's own rank calls; before | the call | 55 | 32 | 108 | 363 | 9 | |
| **now** | | 55 | 36 | 47 | 127 | 0 | |

We expected catching up to shorten all of these times, but it helps only the lone caller. When all ranks call together, the old patrol found a first loss soon enough, and the trial is most of the wait.
The onset of 447 ms was not traced.

## Complaints that lead nowhere

Behind a shaper that only reorders, every late frame was a complaint, and a trial of 1,400 full-size probes followed each acquittal. The transport
could wait to see whether the frame turns up, but a queue's drops cause the same waste. So the scout rations what traffic may ask for: four acquittals
at once, and then one a second. While traffic is distrusted it does not stand in for the patrol, whose probes do wait out disorder, so 0.5% is still found in time.

| | Before | **Now** |
|---|--:|--:|
| Scout frames a second from one NIC, with 0.2% of frames late (model) | 163,686 | 22,326 |
| A stepping rank's share of a core behind a 1 Gbit/s shaper, 3 x 2 (real, overloaded machine, one run) | 85% | 36% |
| The same, 4 x 3 | 68% | 35% |

The price is that on such a network, loss that spares small frames may wait a second or two for its trial.

The audit's eight direct-mode trials, run once and all together at a load of 55 to 68, then broke P3: `direct-busy` took 229, 237 and 304 ms for its three lossy links.
Nothing else broke. We suspected the rationing, and ran both versions side by side under 4 MB without a pause, at a load of 73. They miss alike, so it is the want of a processor:

| 3 x 2 (real; two jobs each at 0.5%) | Onsets at 0.5% | Medians | Over 200 ms | Onsets at 5% | Over 200 ms |
|---|--:|--:|--:|--:|--:|
| Before | 123 | 134, 134 | 29 | 68 | 2 |
| **Now** | 121 | 150, 144 | 26 | 65 | 2 |

## A tenant in the host's own queue

A tenant that took one link for 95% of the time, in bursts of 500 ms, got it convicted. We put that down to the sending queue's unmarked drops being
counted as the wire's, and cured that, and the link was convicted all the same. There were two faults, and that run had met the other.

**Lossy.** A probe that stood 20 ms in the sending queue still vouched for the one before it. A limit on delay would need the queue's length, which is not known, and would
discard the evidence of a slow link whose own traffic queues. But a burst enters that queue all at once, so a full queue drops its *tail*. A loss now counts only if the
next probe met no queue, or left at the same instant and got through.

**Dead.** The full queue let none of the alarm's probes in, for up to 2.3 s. Rounds 4 ms apart are few tries at a queue that has room only at moments. Taking the queue's
delay for a stall, to lengthen the grace, did not cure it. Now a silence that follows long queues is met with *knocks*, about one for each frame's time.

| Runs with a false reroute (sim; 20, 100 and 400 Mbit/s; loads of 0.7, 0.95 and 1; up, or both ways) | |
|---|--:|
| Before | 36 of 36 |
| A longer grace | 36 of 36 |
| And the rule for bursts | 35 of 72, none as lossy |
| **The rule for bursts, and knocks** | 0 of 36, in 990 s and 10 million drops |

The first case, in three seeds of 120 steps, made none in 439 s. That is far from proof of one an hour.

| Time to leave a link that is really sick; median and worst of 8 seeds (sim, 100 Mbit/s) | 0.5%, before | **now** | Dead, before | **now** |
|---|---|---|---|---|
| No tenant to speak of | 69, 78 ms | 69, 78 | 127, 127 | 127, 127 |
| A load of 0.3, in bursts of 4 ms | 72, 103 | 72, 103 | 126, 126 | 130, 131 |
| 0.7, in bursts of 100 ms | 4 were out already | 94, 451 | 4 were out already | 155, 170 |
| 0.95, in bursts of 500 ms | all were out already | 797, 1,768 | all were out already | 249, 277 |

Keeping P4 has a price here, since the false reroute was good for the job. With the link left, a step took 25 ms. With it kept, a step takes 1,069 ms, against 420 with the switches' detector
and 85 with none (10 steps): against a tenant that never yields, probes are what overflows the queue. At a load of 1 neither detector's job meets its deadline.
Probes should give way to a standing queue. That was not built, because a slow link and a delayed one look the same and must still be probed.

## An hour of congestion

At `7da4d520`, six simulated jobs in direct mode ran for 614 s each. They had four servers of two NICs at 40 Mbit/s, with queues of 80 ms and a wire loss of 1e-5, and summed 64 KiB once a second. A tenant used one link.

| The tenant | Queue drops | False reroutes |
|---|--:|--:|
| A steady load of 0.7 | 0 | 0 |
| Volleys of 4 senders every 50 ms | 1,243,256 | 0 |
| Of 8 every 200 ms | 662,848 | 0 |
| Of 16 every 200 ms | 2,358,134 | 0 |
| A steady 0.95 on the way up | 178,245 | **5** |
| A steady 1.05 on the way down | 306,096 | **4** |

The last two break P4 ([X9105](bugs/X9105-a-standing-queue-becomes-the-base.md)). With real ranks on that commit, six of the check's direct trials left no healthy link, but had only 32 s of congestion (seed 910901).
In seeds 91000000 to 91001999 of `campaign --direct`, the changes for [X9101](bugs/X9101-a-peers-pause-beside-a-queue.md) to X9103 altered no result: 28 miss the 200 ms, and 11 leave a healthy link or name a wrong rank.

## Slow links

Dynamic striping was supposed to make slowness harmless. It does not when the slow direction is down: a link at a quarter of its rate made a step 6.1 times as long, against 0.92 with the switches.

Delay cannot be the test, as congestion adds it too. But a patrol's probes leave back to back, and whatever comes between them on their way back from the mirror is delivered to the same NIC.
So while they arrive, bytes must arrive at the line rate. Timing from the end of one batch of arrivals to the end of another makes that independent of how often the process wakes.

| Share of the rate that is left (sim, `slow-link`, one seed) | 0.25 | 0.5 | 0.7 | 0.9 |
|---|--:|--:|--:|--:|
| Rerouted, down | 102 ms | 141 | 125 | kept |
| Rerouted, up | 77 ms | 133 | 133 | kept |
| The step afterwards, against its twin | 0.90 | 0.90 | 0.90 | 0.99 |

A switch takes 48 ms for the first. Real processes took 334 (one run), since they see frames in larger batches.

## Limits

- Loss that spares small frames is found in 170 to 350 ms at the median at 0.5% (model), since full-size probes get only spare
  room. In direct mode only traffic can raise that suspicion.
- Direct mode has no mirror. With two servers on one rail, either end of a sick path may be blamed, or both, and a server
  whose witnesses all lie beyond a sick spine can be blamed for it.
- Direct mode does not convict a link that loses only under load, which is just what a full queue does. A hush does
  not stop another tenant's traffic, so its drops can still convict if the queue drains in under 0.4 ms or is never empty.
- Probes do not give way to another tenant's standing queue, and so slow a job that must share it.
- Under lasting congestion hushes grow rare, down to one a minute, and a verdict may wait for the end of the step.
- An interface whose frames exceed 10,000 bytes is taken for loopback, and is not patrolled.
- A leaf whose every uplink is gray, and not dead, is not left. At 0.5% a step then took 1.63 times as long, against 0.97 with the switches (sim). With
  two leaf groups, a host could not tell its own leaf from the far one without witnesses on other rails.
- A server with one NIC cannot hail, and has nowhere else to send anyway.
- Slowness is looked for only by a mirror, so not in direct mode, and not in a scale model. A link whose patrol has under three full-size probes a round is timed only under traffic.
