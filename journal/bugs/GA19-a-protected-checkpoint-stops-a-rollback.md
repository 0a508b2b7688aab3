# GA19: A protected checkpoint stops a rollback

**State:** mended.

**Found by.** A tester, who had been asked to break the fixes up to 5308d6aa.

**How it showed.** An earlier checkpoint was read-only, and `MemoryTrainer` raised when it was given the path of another. c39960d5 runs that program.

**Cause.** Since ecbb7638 a rollback made a file in each of the other checkpoints.

**Fix.** That of [GA15](GA15-a-rollbacks-marks-have-trainer-delete-the-chosen-checkpoint.md): it writes nothing there.

**Test.** `test_ga15_` in `python/tests/test_memory_trainer.py` shows that no file is made in those folders.

**Cost.** None beyond GA15's.
