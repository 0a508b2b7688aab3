# X8602: A straggler makes an earlier attempt the latest again

**State:** mended. The fix of [X7605](X7605-only-rank-0-keeps-the-attempt-listed.md) has widened it from one rank to three.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** Attempt `a` never started, since its last rank was late, and attempt `b` ran. That rank then came to `init` with `GRAYWIRE_ATTEMPT=a`, and was ended a second later.
From then on `status --store` showed the dead attempt. A replacement in `b` with `GRAYWIRE_ATTEMPT=latest` never found its job, and the survivors timed out. If the straggler was rank 1 of four, all went well.

**Cause.** `list` in `join/attempts.rs` compares its attempt only with the last entry, and otherwise appends it. The first, middle and last ranks all call it. Under torchrun a rank would have to stall between the rendezvous and that call.

**Fix.** An attempt that is anywhere in the list keeps its place, and every rank [lists it](X8401-a-replacement-takes-no-attempt-for-the-latest.md), so any rank that came in time has done so.
Each also keeps the entry before its own, for a store that loses its disk. An attempt moves to the end only once its ranks have joined, as when its name is used again.
If no rank of an attempt came before the next began, its first straggler cannot be told from a new launch, and does count as one.

**Test.** `python/tests/test_attempts.py`: `test_a_straggler_of_an_earlier_attempt_does_not_hide_the_latest`, and `test_an_attempt_whose_name_is_used_again_becomes_the_latest`.

**Cost.** While an attempt whose name is used again is still gathering, `status --store` shows the one before.
