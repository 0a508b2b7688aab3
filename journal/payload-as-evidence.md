# Payload as evidence, and probes that yield

**Problem.** Two fault tests of the hosts' detector passed only by their seeds: a busy link that loses its large frames, and 0.5% on links of 40 Mbit/s.
A standing queue took healthy links out ([X9105](bugs/X9105-a-standing-queue-becomes-the-base.md)). And delay drew more probes, so large jobs ran with the detector off.

`cargo run -p graywire-sim --example onsets -- FIRST_SEED SEEDS [CASE...]` gives the figures here. They are simulated, for four servers of three NICs.

## Slow links: the job's own queues

We expected to mend this in the detector, and could not. With round trips of 70 to 100 ms, a first loss and one round of probes already take 200 ms.
The transport aims at 2 ms, but cut its window by the *least* queueing of a round trip, which is small whenever flows stop and start. After three such weak cuts it took the queue
for another sender's, and undid them. So a window 20 times too large lasted for 4 s.

| Change | Late at 0.5%, without it and with it |
|---|---|
| A window drains by the round's mean queueing | 9 of 30, and 10 of 60; medians of 165 and 115 ms. These onsets are in the job's first 0.7 s |
| Tests go on while echoes may be in a known queue. And the reflectors' evidence may be pooled, if each has lost twice and the worst is not needed. These two were not measured apart | 10 of 60, and 5 of 60, likewise |
| Probes on their way count when the next reflector is chosen, which also bounds them | 5 of 60, and 4 of 60, likewise: no gain was shown |
| A queue is another sender's only if its least is over half of its mean | 4 of 90, and 1 of 90, from 0.9 s on |
| Background probes on a slow wire do not wait to make a whole train, which had wasted a third of their allowance | Not measured apart |

## Large frames

Large probes shared one window with small ones, and waited for the small test to pass. A heavy loss then passed for a full queue, after which only probes that met empty queues counted.

| Change, each on top of the last | Late of 30 when all, 30% and 5% of large frames are lost, at 100 Mbit/s |
|---|---|
| None | 17, 27, 10 |
| Losses of large payload with several servers hurry that size's test. While only large probes are lost, each goes amid small ones of three times its bytes, and counts whatever its delay | 14, 16, 18 |
| That test has a window of frames, a large probe's cost is taken from the first train, and a delay at which small probes have passed excuses no large one | 2, 0, 1 |

Worker threads pass their losses to the monitor's thread. Ranks that do not monitor a NIC still tell it nothing.

## What failed

- **A wider window for tests.** On 40 Mbit/s it made 37 of 90 late, against 9 of 30. For large probes, whose cost was guessed at a tenth of the truth, it overflowed the queue, which is the second row above.
- **A reflector that opens a test when it sees a gap in a train.** Reordering then used up the ration of tests.
- **The whole budget for a directed test.** Reordering emptied it, and a real loss then took 0.9 to 1.3 s. A receiver had also reported one late frame as a run of losses, which is mended.
- **No doubling of the window in its first round trip.** The window doubled a moment later anyway.
- **Small tests at full rate while payload is being lost.** A healthy step took 86 ms in place of 69.

## Two servers

With one path to test, both ends race to blame themselves, and the loser used to drop its test. At `c8ec037e` the faulty end was not named in 3 seeds of 12, and the healthy one was in 8.
An open test now runs to its end. The price is that the healthy end will be named more often. No payload moves for that, since the rail is out either way.

## Yielding to delay

A delay that all of a server's NICs meet is the hosts' and no link's. Background rounds then go once in that delay, the budget refills as much more slowly, and the alarm waits for it.
A silence's rounds grow apart with the age of the unanswered liveness checks, and ask one reflector each until some check is answered.

| Steps done in 3 s by 4 servers of 8 ranks, whose kernels take so long for a packet | 100 us | 150 us | 200 us | 300 us |
|---|--:|--:|--:|--:|
| No detector | 13 | 12 | 11 | 9 |
| Before | 10 | 1 | 0 | 0 |
| Slower rounds and budget | 11 | 6 | | 0 |
| And a later alarm, with thinner rounds | 12 | 10 | 6 | 0 |

At 300 us idle probes alone would fill the kernel, and the job is still starved. That was [traced and mended later](one-detector.md#slow-hosts).

## All together

| | Before | After |
|---|---|---|
| 0.5% at 40 Mbit/s, late | 9 of 30, from 0.3 s on | 4 of 200 new seeds, from 0.9 s on; 217 ms at worst |
| All large frames at 100 Mbit/s, late | 17 of 30 | 3 of 100 new seeds; 225 ms at worst |
| Healthy links left in 450 s beside a standing queue, on the way up and down | 6 and 3 | 0 and 0 |
| Healthy links left in 243 s of the other healthy cases | 0 | 0 |
| A healthy step at 100 and 40 Mbit/s, in ms | 104, 398 | 106, 365 |
| With queues of 16 and 48 frames, and beside volleys | 239, 201, 219 | 215, **234, 234** |

The last three rows are from just before the last two small changes, and their two slower steps were not traced.
Six real ranks on three cores of a busy machine left 0.5% in 121 ms at the median. Of 30 onsets 4 were late, and no healthy link was left. The old build was not run beside them.
