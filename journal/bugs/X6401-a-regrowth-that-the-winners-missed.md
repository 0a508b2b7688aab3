# X6401: Ranks that were left out shrink away a job that missed its regrowth

**State:** mended.

**Found by.** A reader of the excuses in `rivals.rs`, on its seed 153.

**How it showed.** With four real ranks. Ranks 2 and 3 had shrunk the job, and all resynced the whole of it while rank 0 and the store were paused. Ranks 2 and 3 timed out, went back to their own communicator, and summed five more steps.
Rank 0 woke, read their votes, and was told with rank 1 that the job was whole. Those two then won a shrink, and went on from the state that they had before the first. It happened in four runs of four, also if ranks 2 and 3 had been killed by then.
No sum was wrong and no two jobs ran, but committed steps were lost.

**Cause.** A join commits at its root. Any rank that knew of the commit could claim the next shrink, and the old winners' engines voted for it, though their callers had been told that the regrowth had not happened.

**Fix.** `engine/shrinks/regrowths.rs`. No protocol can tell both sides of a cut the same, so a regrowth now gives no right until the shrunk job's callers have been told of it.

- A rank whose caller is still in a shrunk communicator answers only proposers that have joined that one, or a later. The next claim needs a quorum of it, so it must take one of its members along.
- That need lasts until a call has committed in the whole job. Two joins used to end it too, though a caller may be told that both timed out.
- Such a rank's exit shows that it had stayed behind, as [a vote](X2404-every-witness-of-a-shrink-is-lost.md) would, so the rest cannot go on as its survivors either. [That lasts from its vote until it is told.](X6901-the-vote-of-a-stay.md)

To fence a member whose regrowth may have committed was rejected on paper. Every try with a silent first rank is such a one, and would end the shrunk job. To let nobody shrink between a regrowth and its first call
would break "a job that has been whole may shrink again", for callers that had all been told so.

Callers that have been told that the job is whole must still share their state before they shrink again.

**Test.** `crates/engine/tests/job/regrowths.rs`, of which the first six failed. `rivals.rs` no longer excuses a step that is made after a regrowth, nor any if the shrunk job's members have all timed out; its seed 153 then failed.
Of 4,000 seeds of each family, two still go on from an old state (1294 and 3889). In both, every process with the newer state had died, and a caller that had been told `LeftOut` resynced an earlier communicator with replacements. That is a regrowth, which the test does not count as one.

**Cost.** The election's question has changed. Availability: after such a regrowth the rest time out in a shrink that takes none of the winners along, until a regrowth that the winners are told of, or their replacements. A job that has grown whole
and made no call needs a quorum of the last winner, however often it has joined. Where the regrowth was of a communicator that is itself shrunk, a timeout counts as a vote in the next shrink, so the loss of a quorum at once then ends the smaller job, until its callers have joined another.
