# Z701: A subgroup's first shrink may leave no sign

**State:** open. It is what is left of [X5004](X5004-replacements-bring-back-a-shrunk-job.md).

**How it shows.** In a job of engines. Two of a subgroup's three members shrink it behind a cut. The store forgets that before any other rank has read it, and both lose power and are replaced. The third member resyncs the subgroup with the replacements,
and is not told that calls may have committed without it. The whole job's own steps are not affected.

**Cause.** That member has the same input as if the two had only lost power. For the whole job it is [told in both cases](../one-step-once.md). But the loss of one host takes a quorum of many subgroups, such as every pair of a pipeline, and hardly any of them
ever shrinks. So a subgroup needs some sign: a claim in the log, a question in an election, or a vote in an exit. Its first shrink waits for the log so as to leave one.

**Left to try.** Let the job's deciders choose a subgroup's shrinks too, so that a quorum of the whole job holds the sign.

**Test.** `crates/engine/tests/job/outlived.rs`, `known_issue_a_store_that_forgets_may_leave_no_sign_of_a_subgroups_first_shrink`.
