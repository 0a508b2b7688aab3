# NC12: The plugin took back a link that still lost 0.5%

**State:** mended.

**Found by.** Running `a_link_that_stays_gray_one_way_stays_out` with twelve seeds, where CI gives it one.

**How it showed.** A link that lost 0.5% one way returned four times in 120 s of virtual time, and was then left again.

**Cause.** It returned after 3,000 frames in which its case had stayed low. Those hold 15 losses on average, and now and then only 8. A link that is out gets few more frames than that in a hold-down.

**Fix.** Each loss takes back 600 of those frames.

**Test.** `a_link_that_is_only_probed_returns_at_a_tolerated_loss_and_not_in_an_hour_of_half_a_percent` in `crates/probe/tests/counts.rs`. Without the fix the link returns after 9 s.

**Cost.** A mended link needs 3,000 frames after its last loss, which is about a second. One that loses between 0.17% and 0.25% now stays out.
