# A queue of their own for acknowledgements and verdicts

**The problem.** Every frame on the emulated fabric waited in one queue. At 4,096 real ranks and 8 Mbit/s, news of a verdict took 26 ms to cross an idle fabric and 52 to cross a busy one, and
[two faults were left late](promises-at-size.md). Beside other tenants, and on oversubscribed uplinks, acknowledgements waited behind the other direction's payload, and [no window made up for it](near-the-floor.md).

**The change.** Acknowledgements, notices and broadcasts pass whatever is queued, at the host and at each switch, as they do in Swift and NDP. This is a change to the fabric, and not to the library:
`switches = "plain"` and direct mode gain nothing from it. The emulated wire takes their time from the next frame to enter, so the frames that they pass are early by that much, a few percent of a queue.

## Keeping the counts exact

A link's loss is the difference between a report's count and the frames that arrived before it, so a frame that passes a report looks like one too many.

| Option | |
|---|---|
| Count such frames at neither end, like keepalives | Built first. A lost acknowledgement then went unseen, and the test that switches count exactly what was injected failed |
| Count them apart, and let the receiver infer how many passed | Not built. It cannot tell one that passed from one that was late, and needs 512 bytes that a switch of 128 ports lacks |
| **The port adds to each report how many passed it,** as PTP's transparent clocks add a delay | Exact, and it takes no memory in the switch and no byte on the wire |

## Leaving a slow link in time

The wait for a first loss is exponential, so it is the tail. A full link of 8 Mbit/s had room for 85 minimal probes in a tick and sent 48, since a 64th frame would have cost a report of 61 bytes.
Routine ones now hasten no report, and the link carries over 12,000 frames a second within the same 2%. The score, its threshold and the lease are unchanged.

| From the onset of 0.5% on a full link until its leaf's hosts know, ms | Median | 99% | Worst | Over 130 |
|---|--:|--:|--:|--:|
| 8 Mbit/s, 6,000 seeds, before | 55 | 157 | 238 | 150 |
| After | 49 | 112 | 166 | 24 |
| 12 Mbit/s, 2,000 seeds, before | 41 | 97 | 136 | 3 |
| After | 46 | 105 | 144 | 3 |

Faster links with minimal probes pay 5 ms, as a loss among them now waits for the tick's report. At 5 Mbit/s there was no room to spare, and nothing changed.

Whole jobs of 24 x 4 ranks ran on the fabric of `4096-ranks-promises.toml`, with 24 onsets in mid-step and a dead leaf in each run. The real ones shared a busy machine.

| ms | Telling every rank: mean, worst | Onsets: mean, worst | A dead leaf |
|---|--:|--:|--:|
| Simulated, before | 13, 17 | 90, 157 | 132 |
| With priority for verdicts | 1, 2 | 82, 131 | 95 |
| Real, before, two runs | 23, 47 | 119, **204** | 144, 137 |
| With priority for verdicts, two runs | 15, 22 | 104, 170 | 125, 125 |
| And for acknowledgements, one run | 16, 22 | 114, 187 | 126 |

Runs on a still busier machine are left out: they broke P3, before and after. One, with a stall of 0.6 s, had 12 false reroutes, so both builds were then starved on one core, side by side, three times. The old made 54 and the new 27.

**The slack is not large, and 4,096 ranks have not been run again.** From a first loss to the verdict still takes 75 ms on a busy link, since reports and ordered probes wait behind payload. With telling at its idle 26 ms,
we estimate that one busy onset in 250 is late, where it was one in 15, and so one run of 32 in eight. The dead leaf should take about 165 ms.

## A busy rank sent three datagrams for each that it received

The machines' cost is in packets. A rank dozed for a batch, but woke for every flow's pacing timer and sent what it had, though its leaf reads only once a batch. Now only its link's monitor cuts the doze short.

| 48 ranks at 8 Mbit/s, each second | A rank's wake-ups | Its datagrams | All datagrams | A rank, % of a core | A switch | Step, ms |
|---|--:|--:|--:|--:|--:|--:|
| Before | 255 | 390 | 26,300 | 5.2 | 6.9 | 7,120 |
| Waking on the leaf's datagram | 187 | 280 | 20,900 | 3.8 | 7.8 | 7,120 |
| **Dozing through the flows' timers** | 134 | 210 | 17,800 | 3.0 | 5.9 | 7,100 |

Each row is two alternating runs on a busy machine, so the counts are firmer than the times. The second row's twin was the slower under load, perhaps because the ranks that a switch woke took its core.
It first ignored the monitor too, and ordered probes then trickled: a verdict on the way up took twice as long. A switch already sends one datagram to a port in each batch, and costs about as much idle as busy.
So a spine is no cheaper than it was, and the collapse at 12 Mbit/s is not mended. With these probes 12 Mbit/s should not be needed.

## What acknowledgements gained

Simulated, after the first steps, with three seeds for the tenants.

| | Before | After | Aim |
|---|--:|--:|--:|
| 32 servers, packed, 4:1 uplinks: floors | 1.82 | **1.72**, with steps of 1.70 to 1.75 | 1.7 |
| Its first step | 3.6 | 2.2 | |
| Tenants on a fifth of every link, over a quiet step of 124 ms | 1.86 | **1.62** | 1.45 |
| The same, over `short-step.toml` | 2.55 | 2.35 | |
| One link half full, over `short-step.toml` | 1.36 | **1.47** | 1.10 |

**All three aims are missed, and the last is worse,** though by less than twice its standard error. A perfect sender that keeps to its own NIC would take 1.53 on a step a little longer than the third row's.

| Not kept | |
|---|---|
| A window that shrinks with the latest one-way delay, and has no memory | A fifth of the drops, and the same time: 201 ms against 199. Without priority, 242 against 233 |
| Receivers do not presume after a pause that every sender is back; a fifth more window on the uplinks | 34.5 ms against 34.6 |
| A backup path returns half as fast after each relapse | 28.0 ms against 28.4 on the half-full link |

Over 200 [random conditions](regret.md), steps took 0.98 times as long, 0.97 with detection off and 0.99 with no fault. Regrets over 1.10 went from 36 to 31, and over 1.25 from 23 to 19.
Three draws lost. Seed 110, with tenants on 92% of every link, takes a quarter longer with any dice. Seed 65 took 3.4 times as long, but not with other dice. Seed 159, whose links all run at 5% and whose rival
does not finish, no longer finished either.

The second step on a link that is 100 ms late went from 58 ms to 75, and failed its test. Its paths kept their shares a little longer, and each message was given the longer wait that is meant for a path that is often late.
One that would seldom deliver even by then no longer gets it, and that step takes 53 ms.
