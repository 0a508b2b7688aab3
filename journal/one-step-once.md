# One step commits once, or the caller is told

**The problem.** Three scripts, on real processes with default settings, each committed step 7 twice with no error. A job of one host was cut off and started again elsewhere ([X2405](bugs/X2405-a-majority-goes-on-beside-its-replacements.md)).
New processes believed an old disk on which the job had shrunk to them ([X2404](bugs/X2404-every-witness-of-a-shrink-is-lost.md)). A rank that had been left out unawares recovered with the winners' replacements ([X5004](bugs/X5004-replacements-bring-back-a-shrunk-job.md)).
Each had a proof that it could not be avoided, and each proof assumed that the job must go on unasked.

**What was chosen.** Three refusals.

| Refusal | What it costs |
|---|---|
| One host's replacements are barred like any quorum's. The lists of hosts are deleted | After a loss of power, a job of one host, or of two that loses the first, needs `GRAYWIRE_PREDECESSORS_STOPPED` |
| Only a running member lets a replacement into a shrunk job | A shrunk job that has lost every process starts anew. It had no state left anyway |
| A rank that may have outlived the winners has one join refused | It is also refused when a quorum ended unseen and had not shrunk, since its input is the same |

**Options for the third.**

- *Only a running member admits.* That does not end X5004: the rank that was left out is a running member.
- *A shrunk job takes no replacements.* That ends the script, but takes away `without_servers`, which two trials use. It also misses the same loss in a job that had never shrunk before. That showed even when the winners' exits had been seen:
  the whole job's `resync` simply succeeded. The random histories of `rivals.rs` had excused it, as a regrowth.
- *Let the launcher's word cover it.* The word is that the old processes have ended, and in X5004 that is true.
- *Bar the job for good.* The steps are lost either way, and most callers would rather go on from the older state than from none. The fault was the silence.
- *Tell the caller, once.* Chosen. The error is `LeftOut`, which no documented retry loop catches, and its text gives both ways on.

Half of a job can win only by the log. So the second of two servers is spared if one process of the embedded store has run since its last join, since that cannot have forgotten. With etcd, or with a store that was lost with the first host, it is told.

**What failed.** The first version kept a record for every subgroup, which made 637 bytes for each dropped one, against a limit of 600. To treat every subgroup like the job was not built, since it would raise in every pair of a pipeline whose first host lost power under etcd.
The second had a subgroup's first shrink wait for the log, to leave a sign there, but a store that forgets erased it ([Z701](bugs/Z701-a-subgroups-first-shrink-may-leave-no-sign.md)).
Now a quorum of the job holds the sign, and every join passes it on. Without the joins, the holders could have been replaced one by one.

A refusal can also make a test pass for the wrong reason. The tests of the bar asked once whether the job grew whole, and the new error would have answered for the bar. They now ask twice.

**Evidence.** `python/tests/test_second_jobs.py` has the three scripts, and X5004's for a whole job. Two of them then lift the refusal, by a false word or a second `resync`, and see the step commit again.
`rivals.rs` now requires that some caller was warned whenever a regrowth loses a sum, and no longer excuses one server that goes on beside its replacements.
