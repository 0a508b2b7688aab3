# X5701: Deciders that differ on the cause fence every rank while the store is out

**State:** mended.

**How it showed.** In two of 16,612 series of four sieges of three deciders. In the one that was traced, a witness was lost and the store failed. The other two deciders and the fourth rank had all known for 190 ms that the call had failed, and were all fenced.

**Cause.** A decider stands by one cause only, so that majorities never carry two ([X1405](X1405-two-causes-for-one-failure.md)). If those that are left have nominated different ones, none has a majority, and only the store could break the tie.

**Fix.** Once most of the deciders that are left have proposed a close or would, the later ones give way to the first (`tiebreak` in `group/bypass.rs`). They wait until four fifths of the margin are gone, so that any close with a majority comes first.
Outcomes rest on the evidence, whichever close is taken.

**Test.** `crates/engine/tests/job/majority_fuzz.rs`, `two_deciders_that_stand_by_different_causes_fence_nobody`. `nor_is_one_split_in_later_epochs` runs the series, and all 16,612 now pass.

**Cost.** If a decider that nobody hears has taken another close just then, there are two causes where the rest would have been fenced.
