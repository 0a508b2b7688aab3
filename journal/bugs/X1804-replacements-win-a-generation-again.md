# X1804: Replacements that never read of a shrink can win its generation again

**State:** open. It needs a store that has lost a shrink and is not given it back, and a quorum made only of processes that have started since.

**How it showed.** In a job of engines, five ranks shrank to three, the store lost that claim, and the job grew whole with three replacements. Across a cut, two of those shrank with the third's vote, as the first generation.
The two old ranks shrank with the same rank's vote, as the second. Both were told that they had won. The earlier winner is retired once it reads or is asked about the later claim, and goes on until then.
It has not been seen on real processes, whose ranks refill a store that they can reach.

**Cause.** A replacement's vote counts once it has been through a join, but it learns the generation only from the log and from elections.

**Fix.** None yet, and none has been built. A join should agree on the highest generation that its members know, and a process that is behind that should count as one that has joined nothing.

**Test.** `crates/engine/tests/job/shrinks.rs`, `known_issue_replacements_that_never_read_of_a_shrink_win_its_generation_again`.

**Cost.** None.
