# X4603: A pause that ends just before the margin can fail the step

**State:** partly mended. It is a cost of the fix of [R16](R16-stale-sender.md). The rest is impossible: a pause of all other servers at once, in direct mode.

**How it showed.** `graywire campaign --seeds 9085..9085`. The first of two ranks is paused for 211 ms, and wakes 14 ms before the margin. A call takes under 10 ms there, so by D15 the pause is harmless. The step failed on both.

**Cause.** A NIC whose only peer is silent for over 100 ms takes itself for cut off, and holds its payload for 25 ms once it hears again, in case it has missed a verdict (`crates/transport/src/outage.rs`). Without that hold the seed passes.

**Fix.** With one NIC a server no link is ever left, so nothing is held back. With more, a NIC also hears its leaf, its own loopback or a third server, and two servers in direct mode never wait.

**What is left.** In direct mode, a rank whose peers all pause for over 100 ms hears just what it would if it were cut off. If it was, and a verdict has come meanwhile, it must wait; so it waits in both cases.

**Test.** `lab/sim/tests/known_failures.rs`, `a_pause_that_ends_just_before_the_margin_fails_no_step`; `lab/sim/tests/gray_links.rs`, `known_issue_a_pause_of_all_other_servers_passes_for_a_cut`.

**Cost.** None.
