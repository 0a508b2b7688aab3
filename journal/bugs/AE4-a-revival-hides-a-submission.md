# AE4: A link's revival hides a submitted verdict from its other end

**State:** mended.

**Found by.** The testing of the agents, just after the fix of [LK4](LK4-agents-keep-a-job-on-a-gray-link.md), which made it easy to meet.

**How it showed.** A loss of 30% was submitted at the switch, and the cable was reseated. The host was told of 0.01%, and the job moved there from a link that lost 1%.

**Cause.** A query carried the agent's own verdict if it had one, however mild.

**Fix.** It carries the worse of that and the submission.

**Test.** `crates/agent/tests/link/main.rs`: `the_neighbour_is_told_the_worse_of_a_submission_and_an_ends_own_verdict`.

**Cost.** None.
