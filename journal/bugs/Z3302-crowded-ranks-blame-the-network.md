# Z3302: Ranks that lack cores run out of time, and the error blames the network

**State:** mended. The step still fails, since its work does not fit its deadline.

**Found by.** The outside check's `types-ordered`, with seed 330217, once it recorded the ranks' waits for a core.

**How it showed.** Eight ranks shared two cores, and queued three calls with a deadline of 1 s. A link was unplugged, and the calls failed on every rank after 0.72 s:
"the deadline passed with every rank answering, so the network is too slow or lossy". One thread had waited 0.75 s of that second for a core. The check's sentinels, which sleep, saw no long stall.
With seed 330859 the error said that a healthy rank had stopped answering, both there and in `rooted-six`, where no link was faulty. A thread had waited for 0.82 and 0.58 of the deadline.

**Cause.** The work does not fit the cores, in many short waits. How much a faulty link adds was not measured, and no quiet machine was tried. On four busy cores it failed in one run of four, and `cdda146d` in one of three.

With seed 518093 the record shows the rest. Three reduce-scatters of 6.4 MB took 0.37, 0.44 and 0.33 s one after another, the last with the link mended. Three more were then queued at once, with 0.75 s until the first one's alarm.
The error knew only of single long waits, which shorten the deadline, and not of many short ones.

**Fix.** The driver gives the engine the sum of its waits for a core. A member that has waited for over a quarter of the deadline in its oldest call reports that, as a [hint](../hints.md).
If no stall weighs more, and whoever stalled runs again, the cause is `Cause::Crowded`. It blames nobody, and says to give the job more cores.

**Test.** `crates/engine/tests/job/blame.rs`, `waits_for_a_core_are_blamed_before_the_network_or_the_rank_that_had_them`, which needs the new call and so could not run on the old code.
`types-ordered` with seed 518093 blamed the network in two runs before the fix. After it, the errors said "rank 4 (server 2) waited 466ms for a core during the step".

**Cost.** Up to eight more reports in the log, when a call on crowded cores nears its alarm.
