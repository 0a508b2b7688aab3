# X5802: With switches, a step once failed beside a flapping link and a paused rank

**State:** mended as far as it can be. What is left is [H2](H2-a-starved-rank-returns-late.md)'s cost: a rank whose long waits for a core keep coming still gives up early.

**Found by.** The first audit, in the last check of its round.

**How it showed.** In `flapping`, with `audit/run --seed 580955`, step 19 failed as "rank 5 stopped answering", though no fault then was grave. The calls gave up after 0.8 to 0.97 s of a deadline of 2 s, beside a pause of 0.9 s.
Earlier in that trial one rank was not seen to leave a flapping link. Every sum was right, and no outcome was split.

**Cause.** The fixes of H2 and [X2903](X2903-fenced-just-after-a-recovery.md) each took twice the longest recent wait for a core from a call's time. So one wait of a quarter of a second took half of that deadline, for 15 s. The link had no part in it, and a pause is not counted as a wait.
The first run's records are gone. The trial was run again on busy cores, with each wait printed. Its first step failed with no fault at all, just after a rank had waited 236 ms, though that rank's next longest waits were 66, 54 and 53 ms.
Waits have a long tail: throughout that run, four times the longest was 1.3 to 2.3 times the sum of the four longest.

**Fix.** Each wait is expected once more, and not four times. The two longest of the last 15 s bring the deadline forward, and the next two lengthen the margin (`driver/starvation.rs`). On a machine that is starved evenly that is as before.
A wait that came alone now costs its own length, which by H2's argument is the least that is safe.

The old build and the new then ran that trial side by side. In three runs on cores that were only moderately busy, neither failed a step. In a fourth the cores were twice taken away for 0.3 s: the old one failed a step with no grave fault, and the new one none.
No call was late in any. H2's and X2903's runs beside busy loops were not repeated. Nothing here bears on the link that was not left.

**Test.** `crates/graywire/src/driver/deadlines.rs`, `each_wait_for_a_core_is_allowed_for_only_as_often_as_it_has_come`; `driver/starvation.rs`, `the_next_longest_waits_take_the_places_of_those_that_are_forgotten`.

**Cost.** A rank whose longest wait comes twice in one call's last moments, having come only once before, may return late or be fenced where it was not.
