# CM3: A backup that is copied over the folder is passed over for a later save in memory

**State:** partly mended. A backup from which the index has been left out is still passed over.

**Found by.** [The attempt to make a checkpoint lose a save](../checks.md#checkpoints-in-memory), on `c99ca09e`.

**How it showed.** A checkpoint of PyTorch's was backed up, and a job then saved to memory beside it. The backup was copied back, and the next job loaded the save in memory. And after `rm folder/*`, which spares `.metadata`, saves stayed in memory with no checkpoint behind them.

**Cause.** The index counts beside any `.metadata` with the same bytes, and such a backup has no index to replace it.

**Fix.** A save goes to disk unless the folder has a valid index. So a whole backup has either other metadata or an index of its own. The file's change time was not used, since `chmod` or a hard link would then void a save that had returned.

**Test.** `test_a_backup_that_is_copied_over_the_folder_is_what_is_loaded` and `test_a_folder_that_a_shells_star_has_emptied_gets_a_checkpoint_again`, in `test_checkpoint_folders.py`.

**Cost.** One save to disk after anything else has written the folder.
