# X9207: After a regrowth, an old shrunk communicator goes on beside the next shrink's winner

**State:** mended. It was a hole in the fix of [X1801](X1801-old-winners-go-on-after-regrowth.md).

**Found by.** An independent tester of shrinks, with real processes.

**How it showed.** With no fault, a job shrank, grew whole and made a call. Three ranks of five then won a shrink, and the other two resynced their old communicator. Both sides went on with the same steps.

**Cause.** Once a call has committed in the regrown job, a claim needs no quorum of the last winner. That winner was spared all the same, since its callers had given it up themselves. To go back to it was thus a shrink with no election.

**Fix.** A member retires the smaller communicators as it votes for its first collective in the larger (`retire_outgrown`). No call commits without that vote, so this holds across a cut too. Until then, every claim needs a quorum of the last winner, as before.
A claim now retires every communicator that it passes over.

**Test.** `crates/engine/tests/job/returns.rs`, `nobody_goes_back_to_a_smaller_communicator_once_a_larger_has_made_a_call` and the one after it.

**Cost.** A caller can no longer keep a shrunk communicator through a regrowth, to go back to it or to use it as a subgroup. It gets `LeftOut`, and must `shrink` again. The job's log of events tells of the old communicator as abandoned.
A receive there no longer waits for a message that is on its way ([X9903](X9903-a-receive-does-not-wait-after-a-regrowth.md)).
