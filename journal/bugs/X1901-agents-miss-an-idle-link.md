# X1901: Agents missed an idle gray link for 600 ms

**State:** open. It was seen once, and not traced.

**How it showed.** In `agent-onsets` of `audit/check/run --seed 190417`, an idle link lost 0.5% towards its host for 600 ms. No agent gave a verdict, and payload entered it once the job went on.
The other ten onsets of that trial took at most 84 ms, and all 22 of the two runs before were in time.

**Cause.** Not known. Chance is unlikely, since 12,500 probes a second should have lost 37. Between the verdicts before and after it, the agents of all four hosts stopped colouring on all twelve ports, and later began again.
They had also done so some seconds earlier, when a mended link took 4.2 s to return. That suggests that the switch's one agent was held up, but its log does not say, and the check saw no core stall.
Other trials and CI were running on the same kernel, so a system call that waits for a lock is one thing to look for.

**Fix.** None was tried. The agent could first log its late ticks.

**Test.** None yet, beyond that trial, which seldom shows it.

**Cost.** None.
