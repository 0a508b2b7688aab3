# X6303: Votes in one subgroup's shrinks end another shrunk subgroup

**State:** mended.

It came with [X5004](X5004-replacements-bring-back-a-shrunk-job.md)'s fix.

**Found by.** An independent tester of the latest fixes, with real processes.

**How it showed.** One subgroup had shrunk twice and another once. Half of the second was killed and replaced, and its survivors got `LeftOut` for good, though nobody had shrunk it again.

**Cause.** An exit showed one generation for all subgroups, the highest, and that was taken for a vote in each.

**First fix.** An exit showed the votes of seven subgroups apart, and the highest for all the rest (`votes.rs`). Seven is what fits beside the job's own in one line of the shared header. A list of any length would need a status of any length, in a will too.
To go by the last vote alone was rejected on paper: it would lose the proof that keeps a left-out rank from its older state.

**Fix.** With [views](../views.md) the job has one sequence of changes, subgroups' included, so an exit shows one number.

**Test.** `crates/engine/tests/job/forsaken.rs`, `votes_in_other_subgroups_end_no_shrunk_one`, with eight other subgroups too.

**Cost.** None: a liveness connection's status has 9 bytes again. The log's entry for an exit has changed.
