# UR8: Two recipes cannot start the manual's PyTorch scripts

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** The recipes for `mpirun` and by hand in `docs/launching.md` were given the manual's `first.py`. It raised `ValueError`, for want of `RANK` or `MASTER_ADDR`. They start `loop.py`, which has no PyTorch.

**Cause.** `graywire.torch.init_process_group` leaves those variables to PyTorch, which has neither Graywire's defaults nor its reading of Open MPI's variables.

**Fix.** None has been tried yet. It could read what `graywire.init` does.

**Test.** Expected to fail: `audit/repros/launching/UR8-the-recipe-by-hand-cannot-start-the-manuals-script.py`.
