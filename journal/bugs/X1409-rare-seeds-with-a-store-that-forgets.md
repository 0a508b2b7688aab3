# X1409: A store that forgets now and then costs a name, or fences a rank

**State:** open. Sums and outcomes are right in all of these seeds.

**How it showed.** Nine of 28,000 forgetful seeds. In 4199, 4895, 10691 and 29605 a rank is fenced, and in 3997, 11741, 22691, 25879 and 27234 the error names a healthy rank or nobody.

**Cause.** The simulator's store may go on without what it has lost for half a deadline, while no fault is in force. The four fenced seeds, 25879 and 27234 pass if it is refilled at once; in 4199 and 10691 the rank has lost its way to the
other server, and so depends on the store alone. In 3997 and 11741 a cut or a pause ends under 6 ms before the close, which leaves no time for the cross-check of a silence; that is read from their traces, and not proved. 22691 was not traced, nor were 50942 and 52536, from 10,000 more seeds, which fail in the same two ways.

**Fix.** None. Seeds 11250, 22969, 29017 and 30527 were another matter, and are mended: a replacement reported a failure for a join that had only been begun again, since it judged by its own evidence and not the close's.

**Test.** `lab/sim/tests/known_failures.rs`, `the_rare_failures_with_a_store_that_forgets_are_as_listed`.

**Cost.** None.
