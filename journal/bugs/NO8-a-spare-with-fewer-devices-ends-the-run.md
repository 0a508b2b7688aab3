# NO8: A spare with fewer devices ends the run

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Under `--nproc-per-node auto`, a spare had one device fewer. The job that it joined never met, and the run ended with its last save erased.

**Cause.** Each launcher worked out the ranks' numbers and `WORLD_SIZE` from its own count.

**Fix.** Each reports its count, and the plan has every place's. Larger spares are taken first. Under `train`, whose snapshots fit one size, a spare takes no place unless some host of the job has its size.

**Test.** `test_no8_` in `python/tests/test_run_rescues.py` and `python/tests/test_run_progress.py`.

**Cost.** Under `train`, such a spare is only a vote. A job under `train` whose own hosts differ may still be given a spare that changes its size.
