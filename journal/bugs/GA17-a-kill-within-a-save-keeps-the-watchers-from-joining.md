# GA17: A kill within a save keeps the watchers from joining

**State:** mended.

**Found by.** A tester, who had been asked to break the fixes up to 5308d6aa.

**How it showed.** Save 1 was on disk and save 2 in memory, and the launchers were killed during save 3. Plain PyTorch then loaded save 1. A `Reader` loaded save 2.

**Cause.** A join gives way to a save that is under way, and a dead save's drafts looked just the same.

**Fix.** A save signs its index's draft with its kernel's boot id and its process, which alone can commit it. Whoever is about to join first makes void the saves whose process has died on its own host. A time limit could have failed a live save.

**Test.** `test_ga17_` in `python/tests/test_checkpoint_rescue.py`.

**Cost.** One small write on the first rank for each save, with no sync. If that rank's host is lost too, or the kill comes just before the signature or between the save's two renames, the pieces stay as in [FC10](FC10-a-preempted-runs-best-model-is-never-joined.md).
