# X3203: A few small calls leave a healthy link without payload

**State:** open. No sum or outcome is touched, and no link leaves service.

**How it showed.** In campaign seeds 31062 and 44637, and leisurely seed 12366, a healthy link with room gets no payload for a whole step, which counts against P4. Seed 44637 does so with no fault at all.

**Cause.** Each call is too small for its plan to use every link, and the step has too few calls for them to take turns at all the links.

**Fix.** None was tried in the planner. For a while the judge excused such steps, which mended nothing, and that was [taken back](../changed-tests.md).

**Test.** `lab/sim/tests/known_failures.rs`, `the_seeds_that_leave_a_healthy_link_idle_are_as_listed`.

**Cost.** None.
