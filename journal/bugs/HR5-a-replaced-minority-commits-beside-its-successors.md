# HR5: A replaced minority commits in its subgroup beside its successors

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`. It was the second half of KB2, which had been found by reading.

**How it showed.** Two of five hosts were cut off, and their ranks were replaced. The old pair and the new pair each committed about 60 steps of their subgroup in 3 s.

**Cause.** [Replacements gave way](X2405-a-majority-goes-on-beside-its-replacements.md) only to old processes that were a quorum of the job. A subgroup's calls need no quorum of the job.

**Fix.** Nobody joins a subgroup while an old process of each of its members may run, and those may be together (`crates/engine/src/engine/views/rivals.rs`). A process that has joined a replacement makes no call with that one's predecessor, so ranks that were lost one after another bar nothing.

To have the old side stop was rejected on paper. It needs a lease from the deciders whenever the store is silent, and so new traffic, a new timer, and a wait for every such replacement.

**Test.** `crates/engine/tests/job/rival_subgroups.rs`.

**Cost.** If a host that holds a whole subgroup loses power, and its ranks are replaced elsewhere, they need `GRAYWIRE_PREDECESSORS_STOPPED=true` to join that subgroup. The job's other communicators do not wait. A subgroup that was made with one member is not barred.
