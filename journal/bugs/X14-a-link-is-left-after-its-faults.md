# X14: In one simulated job, a link is left when it is healthy again

**State:** open. It has not been traced.

**Found by.** The simulator's campaign of 104,000 new seeds, at `55962ea`.

**How it showed.** In patient seed 71000721, where switches watch the links, `s0.n0` is taken out at 2.3 s. It had been cut off and had lost frames earlier.

**Cause.** Unknown. The seed fails at `dc44c44` too.

**Fix.** None has been tried.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_a_switch_leaves_a_healthy_link_in_a_patient_job`.

**Cost.** None.
