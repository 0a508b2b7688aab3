# X7103: Retries that leave early can lock two ranks apart

**State:** mended.

**Found by.** An independent tester of [X3801](X3801-ranks-that-restart-singly-never-start.md)'s fix, which had caused it.

**How it showed.** With a timeout of 2 s, one rank's restarts took 5 s and the other's 5.72 s. They had not met after 200 s, where they used to in 48.

**Cause.** The second always left at half its time, which gained just what its slower restart lost.

**Fix.** It leaves at a quarter of its time in one run of tries, and stays in the next, which is twice as long. No steady difference cancels both.
Two other forms failed in the model: a random point, which wanders too slowly, and a half and an eighth by turns, which are too alike.

**Test.** `driver/restarts.rs`, `and_if_one_restart_is_steadily_slower`. The tester's real ranks now meet after 111 s, and with restarts of 5.9, 6.1 and 6.4 s after 125, 48 and 69 s, in one run each. The first two are still slower than the 48 and 41 s that they took before any rank left early.

**Cost.** Ranks whose restarts are long and alike draw no nearer during a run in which they stay.
