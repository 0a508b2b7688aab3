# NA6: A regrowth with no step is accepted, and sums two steps

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** The others shrank, made 20 steps, and regrew by `origin.resync()`. From then on the returning rank's step n was summed with their step n + 20. It showed in 4 jobs of 4.

**Cause.** A step could be left out by any process that had used one communicator, and those that were shrunk from it counted as that one.

**Fix.** One function now says whether a caller must be at the call that stopped its peers. One that has made calls in another of the origin's communicators is not.

**Test.** `crates/engine/tests/job/histories.rs`, `a_regrowth_needs_a_step_once_the_members_have_made_a_call`.

**Cost.** None for a program that gives its step when asked.
