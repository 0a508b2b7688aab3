# X1804: Replacements that never read of a shrink win its generation again

**State:** mended.

**How it showed.** In a job of engines, five ranks shrank to three, the store lost that claim, and the job grew whole with three replacements. Across a cut, two of those shrank with the third's vote, as the first generation.
The two old ranks shrank with the same rank's vote, as the second. Both were told that they had won.

**Cause.** A replacement's vote counts once it has been through a join, but it learns the generation only from the log and from elections.

**Fix.** A replacement that has voted for one claim, and then hears that an outgrown one had that generation, makes no majority until the job has been whole again. The next claim then needs a quorum without it, or all that run,
and the members of the other winner retire it as they vote.

**Test.** `crates/engine/tests/job/shrinks.rs`, `replacements_that_never_read_of_a_shrink_make_no_second_winner`.

**Cost.** In that case a shrink may time out until a cut heals.
