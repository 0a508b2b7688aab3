# UR1: `MemoryTrainer` drops what an optimizer has made since its first step

**State:** mended.

**Found by.** A tester, on the unchanged programs of c39960d5.

**How it showed.** After a lost host, Lookahead had none of its 16 slow weights. The run ended with 0 and other weights. The page's own loop had the same lines.

**Cause.** The load asked only for what a new optimizer's blank step makes, and `set_state_dict` drops the state of a parameter that is frozen at the start.

**Fix.** As for MS2. The page's loop and `examples/own_loop.py` use the same code, as `state_of` and `restore`. A script that keeps the lines that c39960d5 printed still builds its own template. So `Reader` now raises if a load takes all of an optimizer's groups and only part of its state, and names `restore`, which loads that save. To add the entries to the caller's template was not built: the reader cannot know how they are sharded, nor that `set_state_dict` will keep them. What `get_state_dict` drops when it saves is in no save, as with PyTorch's own writer. See [the rule](../resuming-frameworks.md).

**Test.** Seed 1 of `test_a_host_is_lost_at_every_hook_` in `python/tests/test_memory_trainer.py`, and `test_a_loop_that_is_restored_`, `test_ur1_` and `test_the_pages_loop_` in `python/tests/test_saved_states.py`.

**Cost.** As for MS2. A script that means to drop part of an optimizer's state must load all of it first.
