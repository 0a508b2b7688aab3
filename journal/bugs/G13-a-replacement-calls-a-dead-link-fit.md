# G13: A replacement with a fresh `TMPDIR` calls a dead link fit

**State:** partly mended. On a machine to which the rank had moved, it still does so for a moment.

**Found by.** The testing of the operator's tools.

**How it showed.** Another rank of the machine ran throughout. The link was called fit, and was condemned again with a longer hold-down.

**Cause.** Every replacement gave its file's word the newest version, before it had heard from its neighbours.

**Fix.** Only one that has moved from the job's first machine does so. The others begin from the machine's verdict.

**Test.** `audit/repros/operator/G13-*.py` has the case that is left, and with `--in-place` the one that is mended.

**Cost.** A mended link serves its whole hold-down after a restart in place.
