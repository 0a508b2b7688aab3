# X6402: A replacement that reads late of an old winner reopens it

**State:** mended.

**Found by.** The engine's random callers, on seed 2885 of `rivals.rs`.

**How it showed.** In a job of engines. A job had shrunk to one rank and grown whole, and the store had lost the shrink. That rank's replacement asked for the same shrink, heard of the old claim, and was told that it had won. It summed by itself, beside the rest.

**Cause.** This is [X1803](X1803-a-replacement-reopens-an-old-winner.md) by another way. A process that has joined the last winner needs nobody's word to open it again. But a shrink joins its communicator before it claims, and the replacement,
which had read of no shrink, had joined one with the old winner's name.

**Fix.** A communicator that a process asks for before it has been through any other join counts as joined only once a member that is in it, or all the ranks outside it, have vouched for it (`has_entered` in `enquiry.rs`). Until then the process claims nothing and makes no majority.

**Test.** `crates/engine/tests/job/regrowths.rs`, `a_replacement_that_reads_late_of_a_winner_does_not_reopen_it_after_a_regrowth`, and that seed.

**Cost.** A replacement that a shrink takes along waits for one more round trip, and times out if the other winners are all lost in that time while a rank outside is silent.
