# MS10: `MemoryStrategy` forgets a validation, and so the best model

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** A host was lost just after an epoch whose length was a multiple of `memory_steps`. The run ended with 0, and its best model had a loss of 2.0 where an epoch had 1.0.

**Cause.** The save was made in `on_train_batch_end`, before the validation and the epoch's end. A resumed Lightning takes both for done.

**Fix.** A save follows all of a batch's work, or all of an epoch's, and one follows each checkpoint of Lightning's own. A step that is run again replaces the file that it wrote before. See [the rule](../resuming-frameworks.md).

**Test.** `test_a_host_is_lost_at_every_hook_` in `python/tests/test_memory_strategy.py`.

**Cost.** One more save for each checkpoint of Lightning's own. A loss during a validation repeats that validation and the steps since the last save.
