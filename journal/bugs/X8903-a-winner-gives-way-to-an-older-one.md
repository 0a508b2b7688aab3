# X8903: A shrink that replacements have won gives way to one that they had never read of

**State:** mended. It was a hole in the fix of [X1804](X1804-replacements-win-a-generation-again.md).

**Found by.** The engine's random callers, on seed 894163 of `rivals.rs`, and a reading of the code that followed.

**How it showed.** In jobs of engines. The store had lost the job's shrinks, and the job had grown whole with replacements, who shrank it and made calls. A rank that they had left out, and that knew of the earlier shrinks, then won another, and went on from its older state.
If two shrinks or more had been lost, and the winners were cut off, both went on.

**Cause.** The winners voted for a proposer that went by another claim, and gave up their communicator. And a voter made no majority only if the old claim had the very generation for which it had voted.

**Fix.** A rank that knows of a winner which the job has not outgrown sets aside any claim that it has outgrown, and answers nobody who goes by one (`set_aside` in `succession.rs`). It takes the claim up once the job has been whole again.
A voter's claim is a rival too of one that has a later generation, but had left the job in an earlier epoch.
For that to hold, a claim never gives an earlier epoch than the winner that it follows. A replacement that was behind in the log could, and the first form of this fix then set a true claim aside (seed 895997).

**Test.** `crates/engine/tests/job/unheard.rs`, and that seed.

**Cost.** The ranks that were left out time out in their shrinks, and are not told `LeftOut`.
