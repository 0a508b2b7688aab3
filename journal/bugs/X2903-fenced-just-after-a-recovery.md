# X2903: A healthy rank is fenced just after a recovery, on a crowded machine

**State:** open. It has not been traced, and may be only a rank that got no core.

**How it showed.** In `loops-late-commits` of `audit/check/run`, four ranks share two cores and the deadline is 300 ms. One host is cut off for 400 ms, and all recover. In the next call a rank that was not struck gets `Fenced`, though the store is well,
and the others are told that the first rank stopped answering. It happened once with seed 290551, and 5, 2 and 4 times with seeds 290601 to 290603. No outcome was split.

It did not show in the whole check of `2fdf37d`, with seed 763620, which came after the fix of X2902. `loops-late-commits` held through 25 faults, and every healthy rank that was fenced in another trial was so by X1406 or X1408.
One run does not show that it is gone, since earlier runs held too, and the machine was less loaded.

**Cause.** Unknown. In the three cases that were read, every rank was slow for about half a second: calls of 4 ms took up to 130. No sentinel saw a stall that long, but a sentinel sleeps, and so is given a core sooner than a busy thread.
The machine's other cores were overloaded, and other networks were being made and removed on its kernel. Seeds 290604 to 290606 held as that load fell.

**Fix.** None was tried. The hosts' probes double what these ranks take of their cores ([X2902](X2902-hosts-probes-slow-a-healthy-job.md)), so they may be part of it. Three pairs of runs, with and without them, all held.

**Test.** None in the suite, since nothing is known that makes it fail. `audit/check/run --only loops-late-commits` shows it at times, beside heavy load.

**Cost.** None.
