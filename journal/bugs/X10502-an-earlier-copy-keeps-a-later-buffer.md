# X10502: With one survivor, an earlier copy keeps a replacement's value of a buffer that is not persistent

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked that fix.

**How it showed.** Two ranks lowered a temperature alike, in a buffer with `persistent=False`. The script copied the model after the first call, and first put the copy in `also`, as a teacher, in the third. A rank was killed between the second call and the third. Both ended with other weights, and no error. With three ranks they are right.

**Cause.** As in [X10501](X10501-an-earlier-copys-buffers-count-as-lost.md), `Attributes._since` does not believe a lone survivor's value. `_can_do_without` then takes the buffer for a cache, and `Replica._load` for a constant, so the replacement keeps the later temperature with which it made its copy.

**Why it is open.** To count such a buffer as lost makes a teacher with a cache raise, as [X10304](X10304-a-copy-gets-a-peers-statistics.md) tells. Nothing else has been tried. Put the copy in `also` from the first call after it is made.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_lone_survivor_hands_over_an_earlier_copys_temperature`, which is expected to fail.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x10304_x10501_x10502_x10503_*` in `python/tests/test_train_scripts.py`.
