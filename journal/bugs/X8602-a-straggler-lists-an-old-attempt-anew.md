# X8602: A straggler makes an earlier attempt the latest again

**State:** open. The fix of [X7605](X7605-only-rank-0-keeps-the-attempt-listed.md) has widened it from one rank to three.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** Attempt `a` never started, since its last rank was late, and attempt `b` ran. That rank then came to `init` with `GRAYWIRE_ATTEMPT=a`, and was ended a second later.
From then on `status --store` showed the dead attempt. A replacement in `b` with `GRAYWIRE_ATTEMPT=latest` never found its job, and the survivors timed out. If the straggler was rank 1 of four, all went well.

**Cause.** `list` in `join/attempts.rs` compares its attempt only with the last entry, and otherwise appends it. The first, middle and last ranks all call it. Under torchrun a rank would have to stall between the rendezvous and that call.

**What is left to try.** An attempt that is anywhere in the list could keep its place. Meanwhile, give the replacement the attempt's name.

**Test.** `python/tests/test_attempts.py`, `test_a_straggler_of_an_earlier_attempt_does_not_hide_the_latest`, which is expected to fail.
