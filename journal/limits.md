# The measurements behind the limits

## The problem

[The guarantees](../docs/internals/limits.md) had grown to 42 caveats, in 2,200 words, each added with the run that showed it. A buyer could not find the promises among the figures,
and every new measurement made a sentence there untrue.

| Option | Why not |
|---|---|
| Keep only the commonest limits | The rare ones are what a reader cannot find out alone |
| Put each beside its feature, in the other documents | Nobody could then read them all |
| **One limit for each cause, with its cases; and the figures here** | Chosen. There are 16, in 1,200 words. Two cases were dropped, and have been put back |

A number stays in the guarantees if a caller can rely on it or must plan for it, such as the deadline's margin. One that says how a run went is below.

## The figures

| Limit | Measured | More |
|---|---|---|
| 3 | etcd needs about 2 s to elect a leader. When the root of the votes is lost, the others ask each other what they hold, over the fabric and through the store, and commit no more than that. Any rank above another in the tree can speak for it | [outcome-protocol.md](outcome-protocol.md#the-canvass-in-place-of-a-fetch) |
| 6 | A NIC is judged by whether it reaches other servers, which is why two servers cannot be told apart | [How often a name was wrong](naming.md#figures) |
| 7 | Exactly 0.5% on a full link of 5 Mbit/s or less is not always found in time | [loss-rates.md](loss-rates.md#how-fast) |
| 7 | At 4,096 real ranks and 8 Mbit/s, a dead leaf took 201 ms, and one onset of 0.5% in 64 took 206. Since then verdicts have priority and such a link more probes, which only 96 ranks have run | [promises-at-size.md](promises-at-size.md), [priority.md](priority.md) |
| 8 | In namespaces, while a job stepped, 79 onsets took 58 ms at the median and at most 196. Loss of large frames alone takes about 100 ms in the model, and up to 1 s | [cheap-probes.md](cheap-probes.md#results) |
| 8 | At 256 KiB every 20 ms, 201 of 208 onsets were in time on virtual machines of four cores, and 386 of 416 on those of one; all within 540 ms. If the job never paused, 59 of 64 and 34 of 80 were, and the worst took 1.3 s. On one core the probes made healthy calls up to 1.06 times as long, and 1.05 to 1.13 at 0.1% loss everywhere, or 1.2 in its first seconds | [payload-as-evidence.md](payload-as-evidence.md) |
| 8 | On 8, 32 and 128 machines of one core under load, 10 of 12, 10 of 12 and 14 of 24 onsets were in time, and all within 570 ms | [payload-as-evidence.md](payload-as-evidence.md) |
| 7 | With agents on separate machines, 4 of 600 onsets were late, by at most 30 ms. On 128 machines whose one core also ran their leaf's agent, 9 of 24 were, by up to 2.7 s, and one call in each of two runs overran its deadline by 2 s | [agent-counting.md](agent-counting.md#an-hour-on-separate-machines-and-a-larger-switch), [many-machines.md](many-machines.md#a-machine-that-falls-behind) |
| 8 | On a link that a tenant fills 70% of the time, 0.5% took up to 451 ms. At 95% it took up to 1.8 s, and a dead link 277 ms | [host-detector.md](host-detector.md#a-tenant-in-the-hosts-own-queue) |
| 8 | Beside their budget, the probes keep 200 ms of their time in hand for tests | [probe-budget.md](probe-budget.md) |
| 8 | An idle rank takes 0.6 to 0.7% of a core. Unwatched, 0.5% was left 132 ms after its onset at the median, but 52 of 134 were over 200, and the worst took 908. Timed from the next call, at loads of 20 to 87 on 32 cores, 6 of 322 were late, and the worst took 447 ms. Watched, 134 onsets took at most 126 ms at loads of 20 to 62, and 3 of 118 were late at 87. Most of these are the first detector's; the present one rests in the same way | [host-detector.md](host-detector.md#resting-or-not) |
| 10 | A ring that had lost two NICs, or one on a very long call, cost about 1.2, and so did one NIC in each of four servers on a very short step. Two NICs of one server on that step once did, and now cost 1.09. Of 40 simulated jobs of random shapes with one link dead, 8 missed the 15%, at up to 1.45. All of those had four NICs a server, and a very short step or a ring. One other ring cost 1.6 | [few-nics.md](few-nics.md#the-degraded-servers-messages-go-first) |
| P4 | In two hours of congestion on separate machines, agents gave no verdict in one. In the other, both links of one host fell silent three times, probably with their tunnel, and were named. Direct mode has been tried for minutes. With `detection = "host"` on a fabric the leaf sends a host's probes back, and the campaign allows no false reroute | [agent-counting.md](agent-counting.md) |
| 13 | A plan left a healthy link without payload in about 2 of 100,000 simulated jobs. A verdict is debounced if it is read just after half a second out of touch, or if it is old and matters again because a better link of its server is back | [stale-verdicts.md](stale-verdicts.md) |
