# CM2: Two saves at once with one `Writer` leave a folder that cannot be loaded

**State:** mended.

**Found by.** [The attempt to make a checkpoint lose a save](../checks.md#checkpoints-in-memory), on `c99ca09e`.

**How it showed.** A script gave one `Writer` to `async_save`, and saved with it again without waiting. The first save should have raised. It committed, and deleted its own files and the last checkpoint's, so the folder had none until the second had ended.

**Cause.** The save's turn and name were kept in the writer, where the second save replaced them.

**Fix.** Each thread saves with its own copy of the writer.

**Test.** `test_two_saves_at_once_with_one_writer_do_not_mix`, in `test_checkpoint_folders.py`.

**Cost.** None.
