# X8702: `train` raises if a replacement needs what could not be recorded

**State:** mended.

**Found by.** A developer, while mending [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md).

**How it showed.** Each step made an object from the last step's. After a kill all ranks raised, and named that attribute. Before, the weights differed with no error.

**Cause.** The record holds only data, only 64 MiB for all ranks together, and nothing of what a rank does after its last exchange. So these are lost with a rank: hooks, layers and objects that training has made; large tensors of its own; and what the update in which it failed would have made of state of its own, in a module or in `also`.

The loss is harmless if the replacement writes the attribute before it reads it, or makes the same again. Otherwise all raise, even if it is only a statistic that is read. With one survivor they also raise over an attribute that this very update changes for the first time, since one rank does not show that all change it alike.

**Why it is open.** A closure cannot be sent, and an update cannot be run again on one rank alone. Sending each rank's large tensors to one other rank, and not to all, would lift the bound on size. That was not built.

**Test.** `python/tests/test_train_record.py` requires the errors. `python/tests/test_train_known_issues.py`, `test_known_issue_an_object_that_each_step_makes_from_the_last_is_handed_over`, is expected to fail.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x8702_*` in `python/tests/test_train_scripts.py`.
