# X2703: The judge takes one death for the cause of two failed attempts

**State:** open. It is a blind spot of the judge's, and no run is known to have failed so.

**How it showed.** In a made-up history a rank dies, the attempt fails, and 3 s later the next fails at once for no reason. The judge finds nothing wrong.

**Cause.** `has_cause` in `lab/judge/src/agreement.rs` counts all that has happened since the ranks last began an attempt together.

**Fix.** None was tried. A death can rightly fail two attempts, as when the first failed by a timeout before the death was known, and histories do not record the joins that would tell.

**Test.** `lab/judge/tests/histories.rs`, `known_issue_a_death_also_excuses_a_failure_long_after_the_recovery`.

**Cost.** None.
