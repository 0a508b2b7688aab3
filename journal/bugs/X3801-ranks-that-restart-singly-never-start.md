# X3801: Ranks that restart one by one with a short timeout never start, and `init` outlasts it

**State:** open. It was seen once, and has not been traced.

**How it showed.** In `tempest-skippers` of `audit/check/run --seed 763620`, eight ranks give `init` 0.7 s, and each is started again when its `init` fails. No fault had been made yet. The first try failed because the first host's two ranks had no answer from the store.
All 292 calls of `init` that ended in the next 40 s failed, so the trial could not run, and no rule judged it. Every call returned an error, but 45 took over 0.8 s. Eleven of those were later than the 0.55 s that the check allows, and the longest took 1.93 s.
That breaks D25, as [X1104](X1104-init-outlasts-its-timeout.md) did.

**Cause.** Unknown. After the first try the ranks were out of step, and all eight were never inside `init` together for more than 0.48 s. In other trials, eight ranks that began together took 0.1 to 0.5 s. So the trial's timeout may be too short to start again in.
That does not explain the late returns. They came in two spells, in which some ranks said that the store did not answer in time. The machine's other cores were busy, but the check saw no stall of its own cores as long as 80 ms.

**Fix.** None was tried.

**Test.** None in the suite yet. `audit/check/run --seed 763620 --only tempest-skippers` has the same ranks and timeout, and started in each of three more runs, on a quieter machine. An odd seed gives four ranks, which started with seed 290551.

**Cost.** None.
