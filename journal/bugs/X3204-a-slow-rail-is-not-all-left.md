# X3204: Hosts alone no longer leave all of a slow rail

**State:** mended.

**How it showed.** In `graywire regret --seeds 11..11`, one NIC of each server's two runs at 31%, and a tenant crowds one of them. Steps take 37.0 ms, where they took 24.6, and the slowdown, though found in 66 ms,
is never routed around. Draw 0, a link that stalls, went from 31.8 to 36.0 ms. Of draws 0 to 29, seed 22 is also 6% slower.

**Cause.** All six links had their verdicts. But a slow link is left only once the scheduler gives it under half of its messages, and that count passed over the peers that had already left theirs.
So the fewer links remained, the busier each seemed, and the last two carried all that was counted. Why A9's fixes tipped this draw was not traced. Draw 0 gets no verdict at all, and so is the scheduler's matter. Draw 22 was not looked at.

**Fix.** Messages of a peer that has left a slow link now count as not using this one. All six are left within 2.1 s, and steps take 25.3 ms, where unplugging them gives 24.9.

**Test.** `lab/study/tests/regret.rs`, `hosts_alone_leave_all_of_a_slow_rail`.

**Cost.** None.
