# TR13: After `os._exit(0)` under torchrun, a finished run's snapshot is resumed

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A named run's script ended with `os._exit(0)`. The next run of that name skipped `start`, and ended with 40 for 1040.

**Cause.** An exit handler of the rank's wrote the mark by which a watcher later erased the folder.

**Fix.** A launcher marks its folders itself once its ranks have exited with 0, before it tells any other host. A later launcher loads no snapshot whose folders all have that mark. torchrun's agent also erases them itself, after its last barrier.

The agent does so only if PyTorch loads Graywire's backend on import, as it does by default. Otherwise the ranks' own marks still decide.

**Test.** `test_tr13_no5_` and `test_nor_does_a_host_that_was_cut_off_as_all_exited` in `python/tests/test_snapshot_descent.py`.

**Cost.** Suppose that a script fails after `train` on one host alone, and is requeued without that host. The others cannot tell that from a good end, so the run goes to `start`.
