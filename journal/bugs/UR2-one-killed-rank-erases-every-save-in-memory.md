# UR2: One killed rank erases every save in memory

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Under the command that `examples/own_loop.py` prints, one rank was killed after the save of step 50. The run ended with 1, and the next start loaded step 10.

**Cause.** No restart is allowed by default outside `train`, and a launcher erased its copies when its run ended, whatever the folder had.

**Fix.** A launcher writes the pieces that the folder lacks before it exits, and one joins them into the folder's checkpoint. If that fails it erases nothing. That also mends the launcher's side of MS16, where the run ended well. Under torchrun, the watcher that erases the copies writes them first. The default of `--max-restarts` is unchanged, and the page now names it. See [the rule](../last-copies.md).

**Test.** `test_ur2_ms16_`, `test_a_launcher_whose_folder_takes_nothing_` and `test_under_torchrun_` in `python/tests/test_run_rescues.py`, and `test_however_a_run_ends_` in `python/tests/test_run_last_copies.py`.

**Cost.** A launcher exits later, by the time to write its pieces. One of them then reads and writes the whole save once more.
