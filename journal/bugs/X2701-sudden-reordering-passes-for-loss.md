# X2701: Heavy reordering that begins on a slow link can pass for loss

**State:** partly mended. Reordering no longer passes for loss, but the wait for that makes a heavy loss late at times, if its host seldom runs.

**How it showed.** With 1 or 10% of frames suddenly 5 ms late, links of 12 and 50 Mbit/s were left as lossy in 9 onsets of 320.

**Cause.** The first gaps order probes, which keep a hundred frames in the air. The verdict waited three ticks for them, and the report that shows them can take longer.

**Fix.** A probe that is seen to be late tells the judge at once, and on a link that reorders a verdict waits five ticks. Those onsets were tried again, also with 1 ms of lateness and with copies: 1,280 in all.

One of them still failed. Minimal probes have no numbers, and both the report that showed the late frames and its echo had themselves been late. That takes heavy reordering, which looks like a heavy loss, and such a case
has time to spare. So one that has lost from 2 to 75% also waits five ticks. A surplus that only the far end saw now counts as disorder too, since one echo may sum it with the next gaps.
The uplink of forgetful seed 101797 was [X4301](X4301-late-frames-wait-for-copies.md). [X7](X7-a-healthy-link-is-left-beside-a-pause.md) has the search that followed.

**Test.** `lab/link/tests/detection/duplicates.rs`, `a_link_that_duplicates_and_reorders_is_not_taken_for_lossy`; `reordering.rs`, `sudden_heavy_reordering_on_a_slow_link_does_not_pass_for_loss`.

**Cost.** A loss of 2 to 75% is found 16 ms later: 5% takes about 40 ms at 400 Mbit/s. With a host that keeps time, none of 1,500 such onsets at 10 to 400 Mbit/s took over 200 ms.
With one that runs for 5 ms in every 19, this and X7's wait made 46 of them late, where 17 had been; at 50 Mbit/s, 5 of 300 where 1 had
(`known_issue_a_heavy_loss_is_late_if_its_host_seldom_runs`).

**Failed attempts at that.** Such a host sends one report each time that it runs, and most are lost. Of 2,160 onsets of 3 to 90% at 10 and 50 Mbit/s, 128 are late.

| Attempt | Late | Why it is not kept |
|---|--:|---|
| Where frames cross an idle link with no report among them, order 4,096 probes both ways, for the reports that go with them | 14 | Healthy, congested links carried 3% more frames. And in the campaign's seed 163 payload entered an uplink that had been left, since the verdict came while the report that tells the spine could still be lost. To do it only for a far end that had lately been paused did not mend that seed |
| Order probes for any heavy case that waits for a report | 99 | The self-probes use the same score, and never ended |
| Beside the first, let any report end the wait on the way in | 17 | It gained nothing |

Ten of the first attempt's 14 were the rig's doing, which hands a host that wakes its newest frames first. That attempt is worth another try, on access links alone.
