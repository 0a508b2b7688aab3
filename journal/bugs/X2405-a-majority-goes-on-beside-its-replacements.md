# X2405: Most of a job that is cut off shrinks, and goes on beside its replacements

**State:** open. No fix is free, and the one that would cost only availability has not been tried.

**How it showed.** In jobs of engines. Ranks 1 and 2 of three lose rank 0 and the store, and shrink. On the other side of the cut both are replaced, and the job is whole again. Each side's sums are right, and they never mix.
The old processes get `Superseded` when they next reach the store.

**Cause.** The old processes see just what they would if the first host had lost power, and then they must be able to go on ([K3](K3-no-shrink-while-the-first-host-is-away.md)). Rank 0 and the replacements see just what they would if
the other hosts had lost power, and then those must be able to go on. Nothing passes between the sides, so each does in the cut what it does in its own case.

Half of a job with its lowest rank can do the same if the store forgets the replacements, and a shrunk job that is replaced whole needs no shrink at all, since healthy steps do not ask the store.

**Fix.** None was made. There are two ways to refuse, and neither was built.

- Every shrink could wait for the store. That brings K3 back, and mends nothing if the store forgets.
- A join could refuse to replace a quorum of processes whose exits nobody has seen. But nobody sees them when machines lose power or most of a job is killed at once, so such a job could never recover. Nor could one of two servers that loses its first.

That shows a cost, and not that no fix exists. To refuse only where *more* than half have been replaced unseen would spare the job of two equal servers, and any other that loses one server of at most half its ranks.
It would leave the cases below a majority, in which the store must forget too, and the shrunk job that is replaced whole.

To start a replacement is its launcher's word that the predecessor is finished. Only the launcher can make that true, by stopping the machine.

**Test.** `crates/engine/tests/job/succession.rs`, `known_issue_most_of_a_job_goes_on_beside_its_replacements`.

**Cost.** None.
