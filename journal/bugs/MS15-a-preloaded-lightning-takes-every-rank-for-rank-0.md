# MS15: A preloaded Lightning takes every rank for rank 0

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A function under `@rank_zero_only` ran on all four ranks.

**Cause.** Lightning reads `RANK` as it is imported, and the launcher imported it before there was one.

**Fix.** A child tries the imports first, and notes each package whose import reads a rank's variable or leaves something that forks cannot share. Those packages and their importers are left to each rank, by name in the log.

To set Lightning's rank in the fork would have kept its import, but the trial showed that torchmetrics has the same line, so that would have been a list. To refuse the flag would have broken the documented command.
A first trial also took any open file and any draw from Python's global generator for unsafe, and so left out Transformers: `filelock` opens a file and closes it again, and `rich` draws a number. Only what is still there at the end counts now, and only a seeding of that generator. A UUID that an import computes is still shared, since Transformers has one.

**Test.** `python/tests/test_run_forks.py`, `test_what_forks_could_not_share_is_left_to_each_rank`.

**Cost.** A launcher with `--preload` imports those modules twice at its start. Each restart imports Lightning, which took 0.9 s on a busy machine.
