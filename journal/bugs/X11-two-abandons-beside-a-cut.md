# X11: Two ranks abandon a step as a cut begins, and each side names its own

**State:** mended.

**Found by.** The simulator's campaign, in unruly seed 274, once [X5702](X5702-a-store-that-forgets-fences-or-names-a-healthy-rank.md)'s fix had members wait longer before they write a close.

**How it showed.** A rank on each of two servers abandoned the step within a millisecond, and one server then could not be heard. Each server was told that its own rank had abandoned it, though both could read the log.

**Cause.** A member kept the first reason that it knew of, which was its own if it had one.

**Fix.** Of several ranks that give the same reason, the one that is first in the log is named (`diagnosis/mod.rs`).

**Test.** `lab/sim/tests/known_failures.rs`, `those_that_gave_two_causes_pass`.

**Cost.** None.
