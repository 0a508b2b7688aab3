# X5102: A host that restarts on a link that reorders loses that link, or hides its loss

**State:** partly mended. About one restart in 3,000 still takes such a link out.

**How it showed.** A link reordered by 1 to 5 ms and lost nothing, and its host restarted some ten times in a second. It was left in 102 runs of 300. After one restart, a loss of 0.5% on a link that reorders was late in half of the onsets,
by seconds, and on one that only duplicates in 5 of 40.

**Cause.** Each end began its probes' numbers again when it met the other. Those in flight bore the old numbers, so that all which followed looked like copies, until they had caught up.
And the counts began afresh with frames in the air, which stayed in the open case as lost.

**Fix.** An end keeps its numbers for as long as it runs. After a meeting the receiver only follows them for six ticks, and puts any surplus in that time down to late frames. A restart closes the open cases of a link that reorders.
One of 160 such onsets after a host's restart was then late, at 211 ms, and the link was left in 3 runs of 900.

**What is left.** Those three were at 12 and 50 Mbit/s, where small probes have no numbers, and were not traced. Of four ways to end the six ticks, the others left it in 2 runs of 300, 14 of 600 and 9 of 300.

**Test.** `lab/link/tests/detection/reordering.rs`: `a_host_that_restarts_among_late_frames_keeps_its_link_until_that_loses` and `known_issue_a_host_that_keeps_restarting_among_late_frames_can_lose_its_link`.

**Cost.** Probes are numbered from an end's boot. On a link that duplicates, the first loss after a meeting is found some 20 ms later.
