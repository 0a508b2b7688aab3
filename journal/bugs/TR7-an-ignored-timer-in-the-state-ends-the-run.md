# TR7: A timer that `ignore` names inside the state ends the run

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** With `ignore=["notes.seconds"]`, one kill ended a run with "step 10 gave other bits".

**Cause.** The first replayed step was compared by the declared objects' pickles, which have that value.

**Fix.** An object in which `ignore` names something is compared by the list of its contents, which leaves the name out. To refuse such a name would have stopped runs that work until their first fault.

**Test.** `test_tr7_` in `python/tests/test_train_outlives.py`.

**Cost.** A recovery has one more small gather.
