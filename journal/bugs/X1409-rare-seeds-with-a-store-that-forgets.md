# X1409: A store that forgets now and then costs a name, or fences a rank

**State:** partly mended. Sums and outcomes are right in all of these seeds.

**How it showed.** Nine of 28,000 forgetful seeds, and later 50942 and 52536. In five a rank was fenced, and in six the error named a healthy rank or nobody.

**Cause.** The simulator's store may go on without what it has lost for half a deadline, while no fault is in force. A rank that has lost its way to the other server depends on the store alone, and the reports that name a rank are in the log too.

**Fix.** Nothing was aimed at these. All eleven passed when last run, since the changes for [X1405](X1405-two-causes-for-one-failure.md), [X1407](X1407-the-loss-of-the-first-of-two-fences.md) and [K30](K30-an-error-names-a-healthy-rank.md), which may be only because those shift the timing.
Two others among the first 10,000 now fail. In 9447 the store forgets while two ranks that cannot hear each other are settling a call. In 3694 it may forget just before a close, which then names nobody.

Seeds 11250, 22969, 29017 and 30527 were another matter, and are mended: a replacement reported a failure for a join that had only been begun again, since it judged by its own evidence and not the close's.

**Test.** `lab/sim/tests/known_failures.rs`, `the_rare_failures_with_a_store_that_forgets_are_as_listed`.

Forgetful seeds 7010855 and 7012915 also lose the name.

**Cost.** None.
