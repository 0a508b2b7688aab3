# KN12: With more launchers than the command counts, nothing promises one leader

**State:** impossible.

**Found by.** A reading of the known issues, on `7c2265bb`.

**How it showed.** In virtual time, two more launchers that cannot reach a run of three start a job of their own.

**Cause.** A mended host's launcher is a new one, with no disk, and must count towards a quorum. A survivor with a newcomer cannot tell a dead partner from one that is cut off and has a newcomer too.

**Fix.** None can prevent that. Without a cut, more launchers are only spares. Two leaders that meet while both hold leases now become one.

**An attempt.** Launchers that are all new could be held to more than a quorum. [A patch](../first-job-needs-all.patch) has a run's first job wait for every launcher. These are the jobs in virtual time, with two hosts and a spare:

| Launchers | Today | With the patch |
|---|--:|--:|
| Two more, behind a cut | 2 | 1 |
| Three more | 2 | 2 |
| None more, and the spare never comes | 1 | 0 |

It only moves the bound, and one dead spare then keeps a run from starting. No rule can do better: whatever set of launchers may start a run, as many again behind a cut have the same command and hear the same messages.
A lease from a store is no help either, since launchers have no store but each other.

**Test.** `test_more_launchers_than_were_counted_on_come_to_one_job`, in `test_run_peers.py`.

**Cost.** The weaker side's steps are lost.
