# SD0: A rank that has dropped its privileges does not start

**State:** mended.

**Found by.** A run of all the bugs' scripts. The fix of [SB6](SB6-two-threads-trials-are-summed.md) caused it.

**How it showed.** ST16's ranks import Graywire as root, and then become a user who cannot read the interpreter's files. Their `init` raised an import's error.

**Cause.** `init` asked `sysconfig` where the standard library is, and that imports a module when it is first asked.

**Fix.** The place is taken from `threading`, which is loaded already.

**Test.** `python/tests/test_identity_sweeps.py`, `test_a_rank_that_can_import_nothing_more_starts`.

**Cost.** None.
