# X6301, X6302: Replacements still bring back a shrunk job that their predecessors had left

**State:** mended. Both were holes in [X5004](X5004-replacements-bring-back-a-shrunk-job.md)'s fix.

**Found by.** An independent tester of the latest fixes, with real processes.

**How it showed.** Two ranks of a shrunk job of five shrank again while the store was down, committed 100 steps, and were killed. The other three recovered with their replacements, and went on from the older state with no error (X6301).
Winners that were a majority did the same if their exits came through a healed cut after their replacements had arrived (X6302).

**Cause.** The fix looked for a quorum among the exits' votes, but the quorum that chooses a minority is made of ranks that live on, and are never told the result. And it looked only as it read of a replacement.

**Fix.** `retire_forsaken` in `engine/shrinks/succession.rs`. A rank also ends its shrunk communicator if it has itself accepted a later claim, all of whose members have been replaced since the two last joined. Either one of a quorum still runs, or
all of it is gone, and [its exits tell](X6904-three-holes-in-the-succession.md). It looks after every change in what is known of the job's processes, before it lifts a bar. A recovery that is waiting then ends with `LeftOut`, where it was `Fenced`.

This also covers winners that end unseen, as long as one rank that voted for them runs.

**Test.** `crates/engine/tests/job/forsaken.rs`, `not_if_the_winners_were_a_minority_of_it` and the two after it; and seed 993 of `rivals.rs`.

**Cost.** Availability: if a claim has been accepted and never chosen, and all its members are replaced before the job has recovered, the rest must grow whole to go on.
