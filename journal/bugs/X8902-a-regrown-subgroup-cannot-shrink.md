# X8902: A subgroup that has grown whole cannot shrink, if its last winners had ended unseen

**State:** mended.

**Found by.** The simulator's campaign, in rejoining seed 89000659.

**How it showed.** A subgroup of two shrank to one rank, which was lost unseen and replaced. Both members recovered the whole subgroup, and asked to shrink before they had made a call. Every request timed out, for good.

**Cause.** Until a call has committed, a shrink needs a quorum of the last winners too, and their replacements do not count ([X6904](X6904-three-holes-in-the-succession.md)). The survivors are one unless the processes that are gone may have voted.
In the whole job, those cease to matter once the log says that their replacements have joined. Nothing said so of a subgroup.

**Fix.** A rank that has been through a join of the whole subgroup no longer supposes that its members' predecessors have voted (`follow_origins`). Votes that an exit has shown still count, until a call has committed.

**Test.** `crates/engine/tests/job/forsaken.rs`, `a_subgroup_shrinks_once_it_has_grown_whole_with_the_replacements_of_winners_that_ended_unseen`.

**Cost.** None.
