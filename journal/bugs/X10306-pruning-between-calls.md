# X10306: No replacement enters once the script has pruned or grown its model between calls

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X9515](X9515-a-buffer-without-its-attribute.md).

**How it showed.** The script called PyTorch's `prune.l1_unstructured` between two calls. After any later death, the replacement raised PyTorch's `RuntimeError` about missing and unexpected keys in the first call, and the survivors timed out. No weights were wrong, but the job ended, and no error said why. It is the same if the script appends a layer between calls, or puts on a head of another size.

**Cause.** A replacement loads the job's present state in each call that it skips. Its script has not yet made the change, so its parameters have other names or shapes. In a skipped call `Replica._load` raises on that rank alone. Pruning in `after_step` is [X9502](X9502-a-change-since-the-last-record-raises.md).

**Why it is open.** It was found after the last change to the code. A skipped call could leave out what does not fit, since the call in which the replacement joins gives everything.

**Test.** `python/tests/test_train_known_issues.py`, `test_known_issue_a_script_may_prune_between_calls_that_a_replacement_skips`, which is expected to fail.

**The end of it.** All the above is of the `train` that [has been replaced](../declared-state.md). The script is refused with no fault, and keeps its bits once the state is declared: `x10306_a_layer_is_pruned` in `python/tests/test_train_scripts.py`.
