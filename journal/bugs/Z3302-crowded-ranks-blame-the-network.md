# Z3302: Ranks that lack cores run out of time, and the error blames the network

**State:** open.

**Found by.** The outside check's `types-ordered`, with seed 330217, once it recorded the ranks' waits for a core.

**How it showed.** Eight ranks shared two cores, and queued three calls with a deadline of 1 s. A link was unplugged, and the calls failed on every rank after 0.72 s:
"the deadline passed with every rank answering, so the network is too slow or lossy". One thread had waited 0.75 s of that second for a core. The check's sentinels, which sleep, saw no long stall.
With seed 330859 the error said that a healthy rank had stopped answering, both there and in `rooted-six`, where no link was faulty. A thread had waited for 0.82 and 0.58 of the deadline.

**Cause.** The work does not fit the cores, in many short waits. How much a faulty link adds was not measured, and no quiet machine was tried. On four busy cores it failed in one run of four, and `cdda146d` in one of three.

**Fix.** None yet. The error could name the waits for a core, as it does when they have shortened the deadline.

**Test.** `audit/check/run --only types-ordered` on two busy cores shows it in some runs.

**Cost.** A failed step, and a misleading cause. No result is wrong.
