# KN12: With more launchers than the command counts, nothing promises one leader

**State:** impossible.

**Found by.** A reading of the known issues, on `7c2265bb`.

**How it showed.** In virtual time, two more launchers that cannot reach a run of three start a job of their own.

**Cause.** A mended host's launcher is a new one, with no disk, and must count towards a quorum. A survivor with a newcomer cannot tell a dead partner from one that is cut off and has a newcomer too.

**Fix.** None can prevent that. Without a cut, more launchers are only spares. Two leaders that meet while both hold leases now become one.

**Test.** `test_more_launchers_than_were_counted_on_come_to_one_job`, in `test_run_peers.py`.

**Cost.** The weaker side's steps are lost.
