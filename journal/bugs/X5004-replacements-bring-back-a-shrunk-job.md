# X5004: Replacements bring back a shrunk job that their predecessors had left

**State:** mended. [Two holes in the fix](X6301-a-minority-of-winners-is-replaced.md) are too.

**How it showed.** In `rivals.rs`, on seeds 201923 and 804524; the first had been excused. Most of a shrunk job shrinks again behind a cut and without the store, sums, and dies. Its replacements ask for the earlier communicator.
The rank that was left out recovers with them, and goes on from its older state, where it would have got `LeftOut` had the store known. No sum is wrong, no other job runs, and the newer state has died with its processes.

**Cause.** This is [X2404](X2404-every-witness-of-a-shrink-is-lost.md) by another way. The votes that an exit shows kept that rank from shrinking, but not from recovering.

**Fix.** When a process is replaced, a member ends its shrunk communicator for good if a quorum of it has exited, since it last joined, with votes for a later shrink (`retire_forsaken` in `succession.rs`). The job can still grow whole. The excuse is gone from `rivals.rs`.

*With no votes to see.* Let the winners end unseen, with no word in the log. The rank that was left out and the replacements then have the same input as if those had never shrunk, and had been killed, or had lost power with their one host. So it is [told in both cases](../one-step-once.md), and its caller chooses whether to go back (`outlived.rs`). The same was found of a job that had never shrunk before, even when the votes were seen, and is mended with it.

**Test.** `crates/engine/tests/job/succession.rs`, `nor_do_the_winners_replacements_bring_back_the_shrunk_job_that_it_is_in` and `nor_if_nobody_has_seen_the_winners_votes`; `outlived.rs`; the last in `python/tests/test_second_jobs.py`; both seeds in `rivals.rs`.
Of about 6,700 more seeds without the excuse, only 903079 failed, as it did before: a resync timed out 488 ns late, since the rig gives a process its turns at least 1 µs apart.

**Cost.** Availability: if most of a shrunk job accept another shrink, never act on it, and then die together, the rest must grow whole to go on. Votes in one subgroup's shrinks counted for another's here too ([X6303](X6303-votes-in-another-subgroup-end-a-shrunk-one.md)).
