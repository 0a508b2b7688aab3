# GA15: A rollback's marks have Trainer delete the chosen checkpoint

**State:** mended.

**Found by.** A tester, who had been asked to break the fixes up to 5308d6aa.

**How it showed.** With checkpoints 3, 6, 9 and 12 and `save_total_limit=4`, the user went back to 9 and saved once more. Trainer deleted 9, and not 3.

**Cause.** Trainer rotates by the folders' times, and since ecbb7638 a rollback made a file in every folder but the chosen one.

**Fix.** The marks are beside the note, in `latest`, so a rollback changes nothing in Trainer's folders. To set the times back would need the folders' owner, and a kill could come first.

**Test.** `test_ga15_` in `python/tests/test_memory_trainer.py`.

**Cost.** The empty file stays if Trainer rotates its checkpoint away.
