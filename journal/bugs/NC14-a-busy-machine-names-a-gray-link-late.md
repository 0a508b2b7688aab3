# NC14: On a busy machine the plugin named a gray link after up to 45 s

**State:** mended.

**Found by.** Repeating `a_gray_link_is_named_by_its_own_machine_alone_and_is_left_until_it_is_mended`, seven tests at once on two cores. It passed each time, but once took 50 s of its 60.

**How it showed.** The verdict came after 5 to 133 steps of the ring, in 27 runs.

**Cause.** A case is put down to a queue if its losses are uneven between ticks, by Pearson's statistic. A process that is short of a core has ticks of one or two frames, where a single loss adds 100 or 200 against a limit of about 50. A replay of the counts showed case after case dropped so.

**Fix.** The plugin's judge ends a case's tick only once that holds 128 frames or three runs. The verdict then came after 2 to 16 steps, in 18 runs.

**Test.** `a_gray_link_is_left_though_its_counts_come_in_uneven_lots` in `crates/probe/tests/counts.rs`. A verdict takes 2,633 frames there, and 3,143 without the fix. A real machine is more uneven than that.

**Cost.** A verdict at 0.5% needs about 400 frames at least, which probes bring in one tick.
