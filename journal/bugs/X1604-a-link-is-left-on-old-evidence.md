# X1604: Hosts alone leave a link a second after its loss has ended

**State:** mended.

**How it showed.** In leisurely seed 811 a leaf corrupts 30% of its frames for 29 ms, and five of its eight links are left. A sixth is left 10 ms after four of those return, a second later, for a loss of 2.7%.

**Cause.** A test keeps its losses for as long as it is open, and is weighed against what the server's other NICs lose now. Those forget their losses when they return to service, and the old ones then had no excuse.

**Fix.** A verdict needs a loss in the last 500 ms.

**Test.** `lab/sim/tests/known_failures.rs`, `no_link_is_left_on_old_evidence`.

**Cost.** None.
