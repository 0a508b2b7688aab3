# UR6: Under `graywire.run`, NumPy takes every core in every rank

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** 200 products took 5 to 12 s, against 0.1 s under torchrun.

**Cause.** `OMP_NUM_THREADS` was set in the fork, after OpenBLAS had read it.

**Fix.** The launcher sets it and runs itself again. It needs PyTorch, and so NumPy, to read its flags.

**Test.** `python/tests/test_run_forks.py`, `test_numpy_keeps_to_one_thread_in_each_of_several_ranks`.

**Cost.** One more import of PyTorch at a launcher's start, with several ranks and no `OMP_NUM_THREADS`.
