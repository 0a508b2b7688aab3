# NA4: No Python replacement enters a job that has shrunk by nobody

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A program moved by `origin.shrink(out)` while `out` was empty. After a kill, each replacement's `init(without_servers=out)` timed out.

**Cause.** `shrink([])` makes a new communicator of all the ranks, but `init` takes an empty list to mean the first one (`python/graywire/_communicator.py`).

**Fix.** None has been tried yet. A shrink that leaves nobody out could join the origin.

**Test.** Expected to fail: `audit/repros/calls/NA4-no-replacement-enters-a-job-that-shrank-by-nobody.py`.
