# X3501: Hosts alone take a link that only reorders for silent

**State:** mended. The fix of X1001 had caused it.

**How it showed.** Of 60 simulated jobs with one link that made 10 to 90% of its frames late by 0.1 to 3 ms, and lost none, 16 left that link. Before that fix none did. Seed 219 of `campaign --direct` was one too.

**Cause.** An echo with an older number than the last counted as a leap of 32 probes that had none. So echoes were always sparse, and ended no silence.

**Fix.** Such an echo now makes up for one that is missing, even if its train has been weighed already. None of the 60 leaves a link.

**Test.** `lab/sim/tests/hosts_alone.rs`, `a_link_that_only_reorders_is_not_taken_for_silent`.

**Cost.** None.
