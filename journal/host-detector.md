# The detector that hosts alone can run

`detection = "host"` is the rival that the switches must beat, and all that direct mode has. A host sees
whole paths, so a loss may be its own link's, the far link's, a spine's, a full queue's or a stalled
peer's. The work is in ruling out the other four.

Figures marked *model* come from `crates/scout/tests` and *sim* from `graywire sim`.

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

## Limits

- Loss that spares small frames is found in 360 ms at the median at 0.5% (model), since full-size probes
  get only spare room. Loss of 0.5% in runs of 10 took 470 ms (sim, one seed).
- In direct mode, probes go singly because a kernel loses a datagram whole, so 0.5% takes about 160 ms
  (model). An idle NIC sends only 40 heartbeats a second, and finds a gray link once there is traffic.
  A whole idle rank then takes 0.63 to 0.78% of a core (8 ranks on loopback, at a load of 150).
- An ordinary switch does not mark. Its queue drops are excused only if the next echo is slow, so
  sustained congestion on the last hop with short queues can convict a link.
- With two servers on one rail, either end of a sick path may be blamed, or both. A server that is alone
  under its leaves can be blamed for a sick spine.
- A server with one NIC cannot hail, and has nowhere else to send anyway.
- Slowness is not looked for. A link at 30% of its rate was taken out after 830 ms, by another symptom.
