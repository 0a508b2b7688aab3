# DL1: An exit after a failure in a subgroup is given two causes

**State:** open.

**Found by.** The simulator's campaign, with seed 7204222, of 12,000. `4c32678a` shows it too. It has not been seen on real processes.

**How it showed.** A subgroup's calls differed, and one of its members was then killed, while every access link flapped and three ranks were cut off. Two ranks were told that it had exited, and the rest of the mismatch. All had the same outcome.

**Cause.** Not traced. The two closes differ in whether their writer had the dead rank's excuse, and it may be a case of [X1405](X1405-two-causes-for-one-failure.md).

**Fix.** None.

**Test.** `lab/sim/tests/campaign.rs`, `known_issue_an_exit_after_a_failure_elsewhere_has_two_causes`.
