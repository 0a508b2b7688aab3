# X8701: State that `train` cannot see is neither rolled back nor handed over

**State:** mended.

**Found by.** A developer, while mending [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md).

**How it showed.** A module counted its calls in a field of another object. After a recovery the weights differed, with no error.

**Cause.** `train` looked into containers, but into no other object.

**Fix, in part.** It looks into a small object that holds only data, such as a meter or a configuration (`torch/_bare.py`). After a recovery the ranks also compare their weights again ([X9304](X9304-weights-are-compared-before-the-update.md)), which catches hidden state that parts them.

**Why the rest is open.** A generator, a closure or an object in C cannot be copied or put back. To roll back only the numbers in a data loader or a writer would break it, and to raise whenever one changes would end every job that logs. Hidden state that only changes a rank's gradients leaves all ranks alike, so no comparison shows it.

Nor can the others know what only a lost rank would have done in its last update ([X9506](X9506-own-state-that-parts-in-an-update.md)). [The guide](../../docs/training.md) lists all that `train` does not see. What `wrap` does again, and a part that two attributes share,
are open too, and have no tests of their own.

**Left to try.** An object of settings that holds a `Path` or an enum counts as more than data, so a number in it that `after_step` changes is not handed over. A tester showed that with a `Path`. Both could count as data.

**Test.** `python/tests/test_train_record.py`, `test_an_object_that_holds_only_data_is_rolled_back_and_handed_over`. `python/tests/test_train_known_issues.py`, `test_known_issue_a_count_inside_an_object_that_is_more_than_data_outlives_a_recovery` and `test_known_issue_what_only_a_lost_rank_would_have_done_in_its_update_is_done`, are expected to fail.

**Cost.** Such objects are copied and digested at each step.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x8701_*` in `python/tests/test_train_scripts.py`.
