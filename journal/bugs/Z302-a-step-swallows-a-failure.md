# Z302: a step that caught a subgroup's failure was committed

**State:** mended.

A step that caught the error of a collective call in a subgroup went on without the sum. The default group was whole, so snapshots committed, and `train` returned 32 for 512.

`train` now asks after each step whether any group has failed, and recovers if one has. The test is `test_a_failure_that_a_step_swallows_still_fails_the_step`.
