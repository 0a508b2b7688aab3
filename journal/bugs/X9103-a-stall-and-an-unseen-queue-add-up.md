# X9103: After a stall, hosts alone are late to leave a dead link

**State:** partly mended. A stall of over about 170 ms still makes the next seconds' verdicts late, which is listed with [A9](A9-hosts-alone-are-late.md).

**Found by.** An independent tester of [X6701](X6701-a-first-volley-silences-a-slow-link.md)'s fix.

**How it showed.** In the simulator, a link that died soon after its server had been paused for 150 ms was left in 210 to 216 ms.

**Cause.** The allowance for a queue that no probe has met was added to that for the longest recent stall. Its purpose is only that a silence lasts for 100 ms.

**Fix.** The longer of the two counts (`crates/probe/src/silence.rs`). Those onsets take 180 to 186 ms. A queue that has been measured is still added to a stall.
The wait for a stall itself is kept, since whatever held this process up may hold up its frames too.

**Test.** `lab/sim/tests/hosts_alone.rs`: `the_allowances_for_a_stall_and_for_an_unseen_queue_do_not_add_up`, and `known_issue_a_dead_link_is_late_soon_after_a_long_stall`.

**Cost.** After a stall, a silence may be up to 34 ms shorter, as it was before X6701, and never under 100 ms. In 24 jobs with a tenant's first volleys, 18 of them after a stall, no link was left.
