# CK4: A link is left for a loss that ended while its server was paused

**State:** open. No sum or outcome is wrong, and the link returns after its hold-down.

**Found by.** `campaign --long`, with seed 710152. `7c2265bb` gives the same.

**How it showed.** A link lost 5% on its way down for 469 ms, and its server was paused for 1.8 s from about the same moment. Just after the server woke, the switch called the link lossy, at 4.8%.
The loss had ended 1.4 s before, and the judge allows a verdict 1 s.

**Cause.** Not traced. A switch learns of a loss on the way down from the host's counts, so it probably took the first report after the pause for news.

**Fix.** None was tried.

**Test.** `lab/sim/tests/known_failures.rs`, `known_issue_a_link_is_left_long_after_its_loss_if_its_server_was_paused`.
