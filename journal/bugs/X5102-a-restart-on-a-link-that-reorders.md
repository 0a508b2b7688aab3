# X5102: A host that restarts on a link that reorders loses that link, or hides its loss

**State:** mended.

**How it showed.** A link reordered by 1 to 5 ms and lost nothing, and its host restarted some ten times in a second. It was left in 102 runs of 300. After one restart, a loss of 0.5% on a link that reorders was late in half of the onsets,
by seconds, and on one that only duplicates in 5 of 40.

**Cause.** Each end began its probes' numbers again when it met the other. Those in flight bore the old numbers, so that all which followed looked like copies, until they had caught up.
And the counts began afresh with frames in the air, which stayed in the open case as lost.

**Fix.** An end keeps its numbers for as long as it runs. After a meeting the receiver only follows them for six ticks, and puts any surplus in that time down to late frames. A restart closes the open cases of a link that reorders.
One of 160 such onsets after a host's restart was then late, at 211 ms, and the link was left in 3 runs of 900.

Of four ways to end the six ticks, the others left it in 2 runs of 300, 14 of 600 and 9 of 300.

**Two more causes** were found by random runs on the detector's rig, with reordering, copies, pauses, restarts and changes of load, and no loss. The link was left in 15 runs of 4,000, and in 3 of 2,000 that had ten restarts each.

| Cause | Fix |
|---|---|
| The host restarted before any frame had been seen to be late, so the link was not known to reorder, and its open case was kept | A restart closes the open cases of any link |
| The new process was paused for the six ticks, in which only the old one's late probes came. All of its own then passed for copies | Only a tick in which a probe comes counts among the six |

With [X7](X7-a-healthy-link-is-left-beside-a-pause.md)'s last changes, none of those 6,000 runs leaves it. To doubt a first copy while a skipped probe is awaited was tried too, and changed no run.

**Test.** `lab/link/tests/detection/reordering.rs`: `a_host_that_restarts_among_late_frames_keeps_its_link_until_that_loses`, `a_host_that_keeps_restarting_among_late_frames_keeps_its_link`,
`so_does_one_that_is_paused_as_it_restarts` and `and_one_that_restarts_before_any_frame_is_seen_to_be_late`.

**Cost.** Probes are numbered from an end's boot. On a link that duplicates, the first loss after a meeting is found some 20 ms later. A gray link whose host restarts before the verdict is judged afresh.
