# X10501: With one survivor, an earlier copy's buffers count as lost though they are alike

**State:** mended.

**Found by.** An independent tester of the Python clients, who compared scripts before and after that fix.

**How it showed.** Two ranks trained a model with batch normalisation, and DDP broadcast its buffers. The script copied it after the first call, and first put the copy in `also`, as a teacher, in the third. A rank was killed between the second call and the third. Both raised that the teacher's `num_batches_tracked` was lost. Spectral normalisation does the same. With three ranks, or a death in a step of the third call, the weights are right.

**Cause.** The copy's buffers now count as changed since the record. `Attributes._since` believes a lone survivor's value only if the replacement has made the same, and the replacement has copied later weights, in a call that it skipped.

**Why it is open.** One survivor does not show that the buffers were alike on all ranks, and no fix has been tried. Put the copy in `also` from the first call after it is made.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_lone_survivor_hands_over_an_earlier_copys_statistics`, which is expected to fail.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x10304_x10501_x10502_x10503_*` in `python/tests/test_train_scripts.py`.
