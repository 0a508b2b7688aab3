# A9: Hosts alone miss the 200 ms

**State:** partly mended. A job that never pauses is now mostly in time at 100 Mbit/s, and a network that loses 0.1% too, but not always. A light loss in the direction that a tenant keeps full cannot be, and other losses beside it are still late.

**How it showed.** At 0.5% on links of 40 to 200 Mbit/s, the misses were 4 onsets of 9 when idle, 23 of 30 in a job that never pauses, 11 of 48 in one that does, 9 of 9 beside a tenant, and 9 of 9 when all other links lost 0.1%.
In the check those are `direct-nonstop`, `direct-onsets` and `direct-noisy`.

**Undone, and done again.** The table's second and fourth rows made healthy jobs several times slower ([X2902](X2902-hosts-probes-slow-a-healthy-job.md)). The first measurements below were made with them. They are back in another form, which the last table measures.

**Cause and fix.** An idle NIC sent too few probes, so `watch_idle_links` is on by default (see K34). For the rest every train was traced, in the simulator and in the check.

| What held a verdict back | Fix |
|---|---|
| The job's own queues, of 4 to 30 ms, raised the alarm for a dead link. That stops all tests, and its single probes lengthened the queues | The alarm waits for the recent queueing, up to 20 ms |
| Late trains made a test blind, though they counted | Only discarded ones do. A blind test goes on sampling, in a 24th of the time |
| No loss counted until a train under 4 ms late had one, for fear of CoDel | Twice the delay of the server's other NICs serves as well. They measure it when asked for a control |
| Beside payload only 1,100 probes went in a second | After 40 ms without a pause, the link gets what it is owed, in up to 6% of the time |
| Reordering between cores opened test after test. Those used up the ration and the budget, and made the real one slow and strict | Lone losses open a test whatever the ration. A test that has lost a probe hurries, and has half of the budget to itself. Only such a one makes the next strict |
| Half of a train came late, which passed for a full queue and blinded its session for 500 ms | The late echo ends that |
| A loss of 10 to 20% passed for a full queue too | Short runs all along a train do not |
| A rank that got a core every 25 ms sent four trains each time | It sends eight, within a window of six for each reflector |
| Among lossy links the budget fell to 0.4%, and a link had to lose 1% to stand out from paths that lose 0.2% | The budget stays. After a second of such loss, 0.7% stands out. Tests follow each other as a CUSUM |

| Late onsets at 0.5% | Before | After |
|---|---|---|
| The check, a job that never pauses (real ranks, four on three busy cores) | 9 of 10; four not left in 800 ms | 3 of 20; 270 ms at worst |
| The same, one that pauses | 6 of 16 | 1 of 11; 289 ms |
| The same, all others losing 0.1% | 3 of 3 | 2 of 3; 220 ms |
| The same, beside a tenant that fills the link | 3 of 3 | 3 of 3 |
| Simulated, never pausing, at 100 and at 40 Mbit/s | 3 and 7 of 10 | 0 and 6 of 10 |

In [the check of `10e6f8c`](../checks.md#the-three-checks-of-10e6f8c) a job that never pauses was always in time. One that pauses was late three times, by up to 212 ms, and a dead link among three hosts with a paused rank took 258 ms. Those were not traced.

The real runs vary much with the machine's load: earlier ones, of nearly the same code, had 2 to 4 of 10 late.

In 2,500 seeds of `campaign --direct`, 32 miss the 200 ms and 26 leave a healthy link or name a wrong rank, against 37 and 23. The five new ones that were read are jobs of two or three servers, most with one reflector, which is faulty (limit 12).
[X3501](X3501-reordering-passes-for-silence.md) and [X3502](X3502-a-lone-reflectors-loss.md) trace them.

**Failed attempts.** To let late trains blind no test of large frames either filled a healthy link of 40 Mbit/s with probes, and three onsets in 16 then took over 700 ms. Waiting 20 ms for a train's missing tail held up every later train, and some tails came later still. A window that grows with the latest round trip slowed the tests. Among lossy links, a margin 30% of their loss
smaller than the present one took six sound links out in 96 s, and the present one, if used from the first second, took links out that all lost 0.5%.

Seed 751 of the campaign counted as a miss for a while. Both links of one server lose 30% of their small frames and were left, and the step, which used to fail, finished over them.

**The second attempt.** The 6% now go only while the process's timers are under 0.5 ms late on average, and only with `watch_idle_links`. Late trains blind a test of small frames only if the process is that late and the test has lost nothing.
While payload is acknowledged, an alarm neither stops the tests nor sends its flood of single probes. A reflector that has lost enough, but only in late trains, leaves the next ones to the others. The server's other NICs tell the recent peak of their delay, not its average.
Between calls, large probes wait for any test of small ones. And a test that has lost a probe needs a little more to pass, since each reflector is a chance of luck.

| Late onsets at 0.5%, in a job that never pauses | Before | After |
|---|---|---|
| Simulated, at 100 Mbit/s | 1 of 24; 302 ms | 1 of 24; 213 ms |
| Simulated, at 40 Mbit/s | 9 of 12; 439 ms | 2 of 12; 341 ms |
| The check's `direct-nonstop`, under different loads | 6 of 10 | 4 of 20; 357 ms |

**What is left.** At 40 Mbit/s the job keeps up to 100 ms of its own frames queued, and a verdict needs two round trips. Among lossy links the first 100 ms give 640 probes, which lose 1.3 if the link is sound and 4.5 if not, so one onset in five or six
does not stand out in time; more probes would mend that only at a cost to every such network. Once a queue has overflowed, only probes that met empty queues count for 500 ms, and a tenant at 90% or a busy job leaves too few.
A loss on the way out, beside a tenant that fills the way in, was never found in 12 runs.

**An attempt at that,** which is not kept. An echo carried the reflector's clock, as in OWAMP. The offset was learnt from an echo that met no queue, and followed a drift of up to 200 ppm. If a train had not queued on the way out, the reflector's count told what was lost there.
All 12 losses, of 0.5 and 5%, were then found, at a median of 98 ms, but four took 258 to 1,210 ms: each round trip takes the full queue's 30 ms. Long trains did no better than short ones.
And a link that lost 90% took 247 ms on one seed of `the_jobs_old_queues_do_not_hold_up_the_verdict_on_a_link_that_loses_nearly_everything`, which was not traced. It is worth another try.

**The ordinary job** was traced train by train, with real ranks on three busy cores. Three causes had bugs of their own: [X6702](X6702-a-peers-pause-holds-up-the-next-verdict.md), [X6703](X6703-a-loss-both-ways-passes-for-a-full-queue.md), and this one.
The wait for a dead link's echoes allowed for the longest recent queue, counted from the first answer to a liveness check, though the probes had been on their way since the silence began. In direct mode it now counts from then.
In a simulated job that keeps 110 ms queued, three onsets went from 187, 141 and 238 ms to 157, 93 and 180. Beside six tenants on such a queue, the same 5 runs of 36 left a healthy link with that change and without it.

A dead link is still late if a job of two NICs a server never pauses and keeps such queues full: 16 simulated onsets took 223 to 390 ms. In the one that was traced, of 316 ms, the liveness checks waited in the other rail's queues,
which counted as a stall of 136 ms, and that was added to the 119 ms of the link's own queue. To take the longer of the two would save about 80 ms, which is not enough, and was not tried.
The test is `known_issue_a_dead_link_is_late_if_the_job_keeps_long_queues_full`.

In the other late onsets that were read, ranks woke 20 to 60 ms apart. The first loss was seen after up to 130 ms, and a verdict then takes three or more round trips.
In one, a test that was already open had counted so many clean probes that it needed twice the losses. To start a test afresh at its first loss, as a CUSUM does, was tried for that. It brought no verdict of the model's into time,
and left a healthy link in 8 runs of 48 with shallow queues, against 4. It is not kept.

**Flapping links** seemed to have grown later: the audit broke 5 of 171 judgements on `04ee869`, and 23 on `10e6f8c`. But each rank is judged apart, so one late onset breaks up to eight. The two builds were run in turn, and there was no regression.

| Late onsets of a flapping link, by hosts alone | `04ee869` | `dc44c44` | With X6701 and X6702 |
|---|---|---|---|
| Simulated, of 360 | 3 | 0 | Not run |
| Real ranks on three busy cores, of 108 | 7, in 46 judgements | 6, in 32 | 6, in 18; at another time |

With switches, one rank had once kept a flapping link ([X5802](X5802-a-step-fails-beside-a-flapping-link.md)). Its record is gone, and that did not recur in 36 real onsets or 144 simulated ones.

**What cannot be met.** Take a link whose queue a tenant never lets fall under 4 ms. If that queue is RED's or PIE's and drops 0.5%, it does so singly, at random, and at the delay of the frames that it admits. The link is healthy, and P4 forbids a verdict.
If the queue only drops its tail and the wire loses 0.5%, hosts see the very same. The server's other NICs meet neither. No rule on what hosts see keeps both promises there, and this one keeps P4. Agents count past the queue, and missed 0 of 33.

A second reader holds that proof to a random loss, on the way in, of a size that such a queue could cause. It does not cover a dead link, or a loss on the way out while the tenant fills only the way in, which the echoes' counts tell apart.
Nor does it cover a tenant whose bursts let the queue empty. Whatever is late there is open, and not impossible.

**Two tests that rest on few seeds.** `a_job_that_never_pauses_is_mostly_in_time_on_slower_links` required 16 given onsets of 18 to be in time, and a few more bytes in a join moved which were late.
Its replacement allows the same share, 4 of 36. It passes, though 7 are late at `c8ec037e`, so that is probably a lucky sample and no gain. [Z902](Z902-a-shared-search-keeps-a-worse-answer.md) has the change that made it fail.
The job's long queues on those links were a fault of the transport's, and [are mended](../payload-as-evidence.md), so the test now has a margin.

**Test.** `lab/sim/tests/hosts_alone.rs`: `an_idle_link_is_left_in_time`, `a_link_is_left_in_time_in_a_job_that_never_pauses`, `a_dead_link_is_left_in_time_in_a_job_that_fills_long_queues`, `known_issue_a_link_that_another_tenant_fills_is_late`
and `known_issue_so_is_one_that_loses_on_the_way_that_the_tenant_leaves_free`. In `crates/probe/tests`: `a_trickle_of_payload_does_not_keep_the_probes_from_a_watched_link`, `known_issue_a_trickle_of_payload_that_never_pauses_keeps_the_probes_away`
(with `watch_idle_links` off), `among_links_that_all_lose_a_little_a_gray_one_is_mostly_left_in_time` and `known_issue_among_links_that_all_lose_a_little_a_gray_one_is_sometimes_late`.

**Cost.** An idle rank in direct mode takes 10 to 14% of a core, where it took about 1%.
A network that loses 0.1% gets about 1.4 times a clean one's probes, where it got fewer. In 200 simulated jobs on healthy links, calls took 1.01 times as long at the median; beside a tenant, one job in ten took 1.2 times or more, and the worst 1.43. A dead link in a busy job is left up to 20 ms later. The NICs of a server tell each other one more byte.
The second attempt costs a healthy job of real ranks on slow links up to 11% of its median step, in five pairs of runs of three shapes, of which one was X2902's. Where the processor is the limit it costs more: twelve ranks on four cores, with calls of 16 KB and no pause,
took 6 to 9 ms a step in four runs, against 4 to 5 ms before, and 4 ms on both builds with detection off. Their timers were only 0.2 ms late, so they did not count as crowded.
Neither the time for which frames lay unread nor the share spent waiting for a core told them from the check's `direct-nonstop`, which needs the probes.

[Later figures](../one-detector.md) are of real processes, with about 200 onsets for each kind of job.
