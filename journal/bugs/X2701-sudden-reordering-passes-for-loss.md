# X2701: Heavy reordering that begins on a slow link can pass for loss

**State:** partly mended. It still happened in 1 onset of 1,280.

**How it showed.** With 1 or 10% of frames suddenly 5 ms late, links of 12 and 50 Mbit/s were left as lossy in 9 onsets of 320.

**Cause.** The first gaps order probes, which keep a hundred frames in the air. The verdict waited three ticks for them, and the report that shows them can take longer.

**Fix.** A probe that is seen to be late tells the judge at once, and on a link that reorders a verdict waits five ticks. Those onsets were tried again, also with 1 ms of lateness and with copies: 1,280 in all.

**What is left.** Minimal probes have no numbers, so the verdict can come before any frame is known to be late. Waiting five ticks on every link would cost each onset 16 ms of its 200, which at 12 Mbit/s has none to spare.

**Test.** `lab/link/tests/detection/duplicates.rs`: `a_link_that_duplicates_and_reorders_is_not_taken_for_lossy`, and `known_issue_sudden_heavy_reordering_on_a_slow_link_can_pass_for_loss`. Forgetful seed 101797 leaves an uplink
that only reorders, which may be the same bug and was not traced: `known_issue_an_uplink_that_begins_to_reorder_is_left`, in `known_failures.rs`.

**Cost.** Loss on a link that reorders is found 16 ms later.
