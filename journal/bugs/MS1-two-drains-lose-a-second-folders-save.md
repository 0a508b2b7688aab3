# MS1: Two drains lose a save if the script first loads another folder

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A script loaded a teacher, and then its own folder. Two hosts were drained. The last job loaded step 1, though step 20 had been saved.

**Cause.** The launchers kept one list of partners for all folders, and took the first load for the remaking of every copy.

**Fix.** That list is gone. A host writes out the pieces of all its folders before it leaves, and a `Reader` takes them from there. See [the rule](../last-copies.md).

**Test.** `test_ms1_`, and the drawn test, in `python/tests/test_run_last_copies.py`.

**Cost.** In this case the load is in part from disk.
