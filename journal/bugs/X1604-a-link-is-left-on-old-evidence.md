# X1604: Hosts alone leave a link a second after its loss has ended

**State:** open.

**How it showed.** In leisurely seed 811 a leaf corrupts 30% of its frames for 29 ms, and five of its eight links are left. A sixth is left 10 ms after four of those return, a second later, for a loss of 2.7%.

**Cause.** Not traced to its line. No frame is lost after the fault, so a test in `crates/probe` must have kept those losses for a second, and failed once its reflectors or its server's other links had changed. No switch gives a verdict in this seed.

**Fix.** None has been tried. A verdict should need a recent loss.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_a_link_is_left_on_old_evidence`.

**Cost.** None yet.
