# CM5: A paused save gives up the copies that a later job has left

**State:** mended.

**Found by.** [The attempt to make a checkpoint lose a save](../checks.md#checkpoints-in-memory), on `c99ca09e`.

**How it showed.** A job was paused early in a save. Another of the same run saved to memory on the same hosts, and was killed. The first woke, and the next load went back to the disk's older checkpoint. It did so whichever folder the first was saving to.

**Cause.** A save takes over or erases dead processes' copies, and judged them by what the indexes had said before its pause.

**Fix.** It takes them over first, and gives up none until the index is seen to be unchanged. It erases another folder's only after a new look, with the dead process's lock held.

**Test.** `test_nor_can_it_give_up_the_copies_that_a_later_job_has_left`, in `test_checkpoint_folders.py`.

**Cost.** Two more small collectives in the first save or load after a restart.
