# X1604: Hosts alone leave a link a second after its loss has ended

**State:** open.

**How it showed.** In leisurely seed 811 a leaf corrupts 30% of its frames for 29 ms, and five of its eight links are left. A sixth is left 10 ms after four of those return, a second later, for a loss of 2.7%.

**Cause.** Not proved. The four are the whole of the other server, so its test seems to wait with no reflector, and then to go on from the losses that it had counted. No switch gives a verdict in this seed.

**Fix.** None has been tried. A test that has had no reflector for long should forget its losses.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_a_link_is_left_on_old_evidence`.

**Cost.** None yet.
