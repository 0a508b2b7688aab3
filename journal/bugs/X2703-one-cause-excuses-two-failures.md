# X2703: The judge takes one death for the cause of two failed attempts

**State:** mended.

**How it showed.** In a made-up history a rank dies, the attempt fails, and 3 s later the next fails at once for no reason. The judge found nothing wrong.

**Cause.** `has_cause` in `lab/judge/src/agreement.rs` counted all that had happened since the ranks last began an attempt together.

**Fix.** A death can rightly fail two attempts, as when the first failed by a timeout before the death was known, and histories do not record the joins that would tell. But a replacement makes a call only once it has joined.
So a death that has had its failure explains nothing in an attempt that the replacements have taken part in.

**Test.** `lab/judge/tests/histories.rs`, `a_death_excuses_no_failure_after_the_recovery`.

**Cost.** None.
