# X7: A healthy link is left beside other faults

**State:** mended. Seed 7011708 had another, which is [X5302](X5302-a-lossy-leaf-silences-anothers-link.md)'s.

**How it showed.** In the campaign's seeds from 7,000,000: three of 20,000 short ones, two more that are forgetful, and five of 5,000 leisurely ones. On the detector's own rig, with random
reordering, copies, pauses and changes of load and no loss at all, the link was then left in 163 onsets of 4,000.

**Cause.** A verdict waits a few ticks for frames that are only late, and the wait could pass with no chance to see them.

| Seeds | What happened |
|---|---|
| 7022589, 7023553, 7010775 | The host was paused. Its last report had counted the frames in the air as missing, and no other came |
| 7010119 | Another port lost its carrier, which brings the tick forward. Three ticks passed in 8 ms |
| 7010127, 7020697, 7030851, 7040790 | A leaf that had been cut off still counted as losing everything when its uplink had long worked again. A link's own verdict hid that until its hold-down ended. For a tick it then looked far worse than its sibling, and was left |
| 7041662, 101797 | The emulated wire made frames 30 ms late where the scenario said 2 ([X4301](X4301-late-frames-wait-for-copies.md)) |
| The rig alone | A fast link that reorders heavily keeps a thousand frames in the air while it is busy, and the counters allowed for 765 at most |

**Fix.** The wait ends only with a fresh report, and does not count a tick that was cut short, or in which the far end sent nothing. (Beginning it again after such a tick was tried. A host that ran for 5 ms in every 19 then never had its loss found.) An uplink [revives](X1102-a-dead-link-beside-one-that-is-held-out.md)
as an access link does, its leaf's verdict follows it, and a link's own verdict no longer hides a far worse one of its leaf's. On a link that reorders, a case that reaches the threshold must double again, with no more probes ordered:
frames in the air stop growing in number, and losses do not. Such a link's loss is now found by a [scoreboard](R15-duplicates-hide-loss.md).

The rig then left the link in 2 onsets of 30,000. One was at 1 Gbit/s, with frames of 200 bytes, six in ten of them 5 ms late, and a load that changed. In the other, copies that were 30 ms late kept coming from a paused host. Both are mended:

- The byte that holds a link's disorder now counts in steps above 192, and reaches 4,224 frames (`disorder.rs`). Two bytes did not fit a switch. Of 600 onsets of that very reordering, each with five changes of load, 32 had left the link, and 1 does.
- The first copy was seen during the pause. From then on no surplus is counted, so the late frames in the open case were never given back. A case is now closed if copies begin while no report comes. Closing it whenever they begin was tried:
  0.5% at 12 Mbit/s was then late in 24 onsets of 600, where it had been in 9 and is in 12. Of 40,000 onsets with such copies and a pause, one leaves the link, and that is the rig's doing: it hands a host that wakes its newest frames before those that waited.

That one of 600 came of a case being doubted only once, though the load trebled afterwards. Of 200 runs that were built to do just that, 146 left the link. A case is now doubted twice, and none does.
To forget the one doubt every 32 ticks instead still left it in 95. Twice is enough for one rise in an open case; no random run has shown a case that stayed open through two.

In one more random run of 4,000, the first copy came when late frames had already opened a case, and the link was taken to keep order for just long enough. The wait for late frames now begins again at that moment.

The campaign's forgetful seed 65108913 showed one more. Reordering began while two ends were still following each other's numbers, after they had met. If the last probe that was followed had been late, one that had already come was then awaited in vain,
and the next late one passed for a copy. The following now ends with a tick that only looks for the highest number. Of 4,000 such onsets on the rig, 29 had left the link, and none does (`reordering_that_spans_the_first_meeting_is_not_taken_for_copies`).

With these changes and those for R15 and X2701, 30,000 fresh short seeds left no healthy link, and the 5,000 leisurely ones from 7,010,000 only 7011708's. `healthy_hours 0.1 1e-5 8 0 64` had no reroute, no case of `false_alarms 0.02` passed 3 of the threshold's 18,
and a full switch's high-water mark is 31,632 bytes.

**Test.** `lab/link/tests/detection/reordering.rs`, the three that begin with `nor_does`, `a_host_that_runs_only_now_and_then_still_has_its_loss_found`, `extreme_reordering_under_a_changing_load_does_not_pass_for_loss`, `nor_do_late_frames_whose_copies_come_while_their_host_is_paused`, `extreme_reordering_does_not_pass_for_loss_as_the_load_rises` and `late_frames_do_not_pass_for_loss_as_their_first_copies_come`; `switches.rs`, `a_leaf_that_was_cut_off_revives_with_its_uplinks_and_no_sooner`; `lab/sim/tests/known_failures.rs`, `no_healthy_link_is_left_beside_other_faults`.

**Cost.** A gray link whose host is paused before the verdict is left only once that runs again. A leaf that is cut off gives one more verdict for each of its links.
The second doubt slows the counters on a link that reorders, which matters where no scoreboard sees the loss. A loss of all large frames there takes 145 ms at worst, not 103. One of 5% of them was late in 30 onsets of 40, and now is in all
([R15](R15-duplicates-hide-loss.md)). A loss of 30% of all frames takes as long as it did.
