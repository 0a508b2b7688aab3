# Z701: A subgroup's first shrink may leave no sign

**State:** mended.

**How it showed.** In a job of engines, after the fix of [X5004](X5004-replacements-bring-back-a-shrunk-job.md). Two of a subgroup's three members shrink it behind a cut. The store forgets that before any other rank has read it, and both lose power and are replaced. The third member resyncs the subgroup with the replacements,
and is not told that calls may have committed without it. The whole job's own steps are not affected.

**Cause.** That member has the same input as if the two had only lost power. For the whole job it is [told in both cases](../one-step-once.md). But the loss of one host takes a quorum of many subgroups, such as every pair of a pipeline, and hardly any of them
ever shrinks. So a subgroup needed some sign, and the store held the only one.

**Fix.** A subgroup's first shrink waits until a quorum of the whole job has been warned of it, and needs no store. Every join carries that one bit to all its members, so a replacement has it before it can join a subgroup.
A rank also takes the warning as given after any shrink, and when a quorum of the job is replaced between two joins. Once warned, it treats every subgroup like the job (`engine/shrinks/outlived.rs`).

**Test.** The last four in `crates/engine/tests/job/outlived.rs`.

**Cost.** A subgroup that is cut off from most of the job cannot shrink for the first time. In a job that has been warned, the unseen loss of a subgroup's quorum raises `LeftOut` once in that subgroup. A join's messages have one more byte.
