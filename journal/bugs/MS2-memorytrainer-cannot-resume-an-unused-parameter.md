# MS2: `MemoryTrainer` cannot resume a model that has an unused parameter

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** Every save returned, and every restart failed with `Missing key in checkpoint state_dict`.

**Cause.** The load asked for what `get_state_dict` makes of a new optimizer, whose blank step gives every parameter moments.

**Fix.** The save has an outline of its state, which says what is loaded. Older saves are loaded by PyTorch's list of their keys. See [the rule](../resuming-frameworks.md).

**Test.** `test_a_host_is_lost_at_every_hook_` in `python/tests/test_memory_trainer.py`, whose model has an unused layer, and `test_the_folders_of_c39960d5_` in `python/tests/test_saved_states.py`.

**Cost.** A restart makes four loads where it made two. Two are small, and no tensor is read twice.
