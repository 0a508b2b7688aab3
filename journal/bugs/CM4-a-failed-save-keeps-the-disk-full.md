# CM4: A failed save's files keep the disk full

**State:** mended.

**Found by.** [The attempt to make a checkpoint lose a save](../checks.md#checkpoints-in-memory), on `c99ca09e`.

**How it showed.** A save failed on a full disk. Room for two saves was then made, and the next failed too. The old checkpoint stayed whole.

**Cause.** The files of failed or killed saves were removed only after a save to disk had succeeded.

**Fix.** Each save removes them at its start, once [their drafts are gone](CM1-a-paused-commit-destroys-a-later-save.md).

**Test.** `test_room_for_two_saves_is_enough_after_one_has_failed`, in `test_checkpoint_folders.py`.

**Cost.** None beyond CM1's.
