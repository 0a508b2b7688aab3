# CM1: A job that is paused in its commit destroys a later job's save

**State:** mended.

**Found by.** [The attempt to make a checkpoint lose a save](../checks.md#checkpoints-in-memory), on `c99ca09e`.

**How it showed.** A job's first rank was paused after its check for other saves, and a second job saved twice. When the first woke, it replaced the index, and so lost the save in memory. If its own save was to disk, it also deleted the other's files, and nothing could load the folder.

**Cause.** The check, the two renames and the removal of all other files were separate steps.

**Fix.** A save begins by making the drafts that it will rename, and removes all others. A save that has been overtaken then has nothing to rename, and it removes only files that it had listed at its start. A lock would have kept the new job waiting for the paused one.

**Test.** `test_a_save_that_is_paused_at_any_line_harms_no_other` and `test_a_job_that_is_paused_in_its_commit_cannot_take_the_folder_back`, in `test_checkpoint_folders.py`.

**Cost.** The first rank lists the folder twice and makes two empty files for each save. That was not timed. Of two saves at once the later to begin wins, and both may raise.
