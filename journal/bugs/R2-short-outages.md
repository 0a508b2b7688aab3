# R2: A link with short, repeated outages is never left

**State:** partly mended. It is left at the third outage; 200 ms from the first is impossible when three do not fit in that time.

**How it showed.** A link that was dead for 20 ms in every 410, which is 4.9%, stayed in service for good.

**Cause.** An outage under the 40 ms of silence is one gap. The probes that its case ordered closed it before the next, and nothing remembered closed cases.

**Fix.** `crates/detect/src/outages.rs`: long runs are also counted against time, in a leaky bucket. Three outages of a tick or more within 1.6 s overflow it, as do more of them if they are
rarer or shorter. Its hold-down is the first that is half as long again as the time between the last two, and each further outage starts it afresh. The repro's link is left in 850 ms, and the judge rules that broken.

**What is impossible.** The first 200 ms hold one outage. A link that loses 1e-5 may have one of 20 ms every 2,000 s, so leaving on the first would allow 15,000 reroutes an hour among 8,192 links.
Leaving on the second, within half a second, would allow 3.7. Even leaving only on a second one in the same direction and within the 200 ms would allow 2.7 for outages of 20 ms, and 1.1 for those of 30 ms.
So for outages up to that length, no verdict before the third can keep both promises. From there to the 40 ms of silence it would use up 0.6 or more of the hour's one reroute.

**An attempt at the longer ones.** A link is in fact found silent only after 56 to 64 ms, so the band reaches that far. Runs of 30 ms or more were given such a weight that two overflow the bucket.
The false reroutes are those of 8,192 links that lose 1e-5 in outages of the worst length, over 20 hours. The onsets are of outages that come every 140 ms.

| Weight, of 173 | From | False reroutes an hour | Onsets of 24 in time, at 30, 38 and 46 ms |
|---|---|---|---|
| 62, as it is | | 0.1 | 0, 0, 0 |
| 87 | 30 ms | 2.0 | 0, 0, 0 |
| 88 | 30 ms | 5.3 | 11, 14, 12 |
| 88 | 40 ms | 2.9 | 4, 11, 9 |

Each breaks the one reroute an hour, and none finds much over half in time, so none was kept. A bucket for each direction would halve the false ones, which is still too many for those that gain anything.

**Outages that are close together** took more than three. On the way down, those of 20 ms in every 100 took nine on an idle link. Those of 20 ms in every 70, or of 12 in every 72 in any direction, were often still in service after twelve.
The probes that each one orders raised the count of frames by which the next is timed. That count now stands still while the bucket holds an outage and a loss is being followed up. In 288 onsets at 50 and 400 Mbit/s, idle and busy,
outages of 20 or 30 ms then took three at most, but for three onsets that took four, and those of 12 ms six at most.

**Test.** `lab/link/tests/detection/patterns.rs`: `a_link_with_short_outages_is_left_and_stays_out_until_they_end` and `rare_outages_take_no_link_out`.
So is `close_outages_take_no_more_than_those_that_are_far_apart`. `known_issue_short_outages_are_late_from_the_first` shows the rest.

**Cost.** Three bytes a port, found by packing others: the switch is as large as it was. A link whose outages were over 0.7 s apart is first held for 4 s, not 1.

**False alarms,** with this and the other changes to the detector of R1 to R15. `healthy_hours 0.1 1e-5 8 0 64` ran 4,096 congested links for six minutes: 422,300 frames lost on wires, 82 million dropped by queues, and no reroute.
The full three hours were not run again. In `false_alarms`, no case passed 3 in 0.1 h of independent loss, or 4 in 0.3 h of runs of 50; the threshold is 18. That example has no bucket; `outages.rs` has its own test, of 8,192 links for four hours at each of four lengths of outage.
A full switch's high-water mark was 31,512 bytes of the 32,768.
Since probes have had numbers, the same six minutes have again had no reroute, and the mark is 31,504.
