# FG4: A seed that a preloaded module draws is shared by all ranks

**State:** mended.

**Found by.** A tester of the second fix of UR5.

**How it showed.** A module seeded its generator from `random.randrange`, and every rank of a host drew the same samples.

**Cause.** The trial of imports lets draws from Python's global generator pass, since `rich` makes one and Transformers imports that.

**Fix.** Any draw from a generator of Python's that has no seed leaves the package to each rank, and so does one from `secrets`. Only `rich.style` and `tempfile` are let off, since they draw names. That list errs towards a slower restart, where the old exception erred towards shared numbers.

A module that keeps a seeded generator is left too if it has read the clock, its process id or `os.urandom`. To count those reads alone would have left out Transformers, since `filelock`, `fsspec` and its own session's name make them. So a plain `SEED = os.getpid()` is still shared, as is any other value that an import computes.

**Test.** `python/tests/test_run_forks.py`, `test_what_forks_could_not_share_is_left_to_each_rank`.

**Cost.** Each rank imports such a package. Transformers, Datasets and Accelerate are still preloaded.
