# AU1: A slow spell blinds a link that is fast again

**State:** partly mended. A test's trains now end the spell. Until a loss opens one, the path still counts as scarce.

**Found by.** A tester, on the unchanged programs of `feadc611`. `c39960d5` did not have it.

**How it showed.** Links carried 1 Mbit/s for a job's first 3 s, and then 200. For 10 to 30 s a loss of 1% was not found.

**Cause.** A scarce path is measured rarely, at intervals that follow from its old cost. In a trace, a test's trains brought a probe's own cost from 760 µs to 5, but the cost when all NICs send stayed at 1.4 ms. Only a timed round could lower that, and most of the server's NICs had to agree.

**Fix.** Nothing passes faster than its bottleneck. So two long trains in a row that are 16 times faster than the estimate refute it (`Gauge::check`). The NIC starts afresh, reprices its debt, and goes by its own figure until the others agree or it finds the path dear again.
Short trains do not count, since a token bucket lets them through unhindered. On a scarce path only tests send long ones.

**Test.** `two_fast_trains_in_a_row_end_a_slow_spell_and_one_does_not` in `crates/probe/src/budget.rs` has the trace's times. The crate's model did not show the bug. `known_issue_short_trains_are_slow_to_end_a_slow_spell` has what is left.

**What is left.** The first loss must come from payload, a heartbeat or a rare train. On a loaded machine, whose timings only guide, seven of eight real onsets were found in 25 to 172 ms, and one in 1.9 s.
A spell that was under 16 times slower is forgotten no sooner than before. A tunnel that lets two trains of 64 probes through unhindered passes for fast until further trains have met its limit. That was not measured.
