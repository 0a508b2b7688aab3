# CM3: A backup that is copied over the folder is passed over for a later save in memory

**State:** mended.

**Found by.** [The attempt to make a checkpoint lose a save](../checks.md#checkpoints-in-memory), on `c99ca09e`.

**How it showed.** A checkpoint of PyTorch's was backed up, and a job then saved to memory beside it. The backup was copied back, and the next job loaded the save in memory. And after `rm folder/*`, which spares `.metadata`, saves stayed in memory with no checkpoint behind them.

**Cause.** A save to memory changed only the index, which counted beside any `.metadata` with the same bytes. So restoring the checkpoint's own files changed nothing in the folder.

**Fix.** Every save now takes effect by replacing `.metadata`. One that stays in memory keeps the pickle and adds its own name after it, which PyTorch does not read. The index is written first, with this save and the last, so a kill between the two renames leaves the last. A save also goes to disk unless the folder has a valid index.

The first fix had only that last rule, and missed a backup from which the index had been left out. The file's change time was not used, since `chmod` or a hard link would then void a save that had returned.
Moving the whole index into `.metadata` would need one rename, but `rm folder/*` and `cp backup/* folder` would then leave the save in memory standing.

**Test.** In `test_checkpoint_folders.py`: `test_a_backup_that_is_copied_over_the_folder_is_what_is_loaded`, `test_so_is_a_backup_of_the_same_checkpoint_that_lacks_one_file` and `test_a_folder_that_a_shells_star_has_emptied_gets_a_checkpoint_again`.

**Cost.** One save to disk after anything else has written the folder. A save to memory syncs two files where it synced one, and writes three pickles of metadata where it wrote one.
