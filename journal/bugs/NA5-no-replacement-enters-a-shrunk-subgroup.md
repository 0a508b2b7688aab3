# NA5: No Python replacement enters a subgroup that has shrunk

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A host was lost, and the survivors shrank the job and a subgroup that had spanned it. A later replacement entered the shrunk job, but not the subgroup, so no more steps were made.

**Cause.** In Python the only way to a subgroup's `shrink` is `subgroup()`, which first joins the whole one, and so waits for the lost rank. Rust has `open` for that.

**Fix.** None has been tried yet. `subgroup` could take `without_servers`, as `init` does.

**Test.** Expected to fail: `audit/repros/calls/NA5-no-replacement-enters-a-shrunk-subgroup.py`.
