# KN4: A step that is repeated after the program's own exception is summed with the next

**State:** impossible.

**Found by.** A reading of the documented limits.

**How it showed.** One rank catches an exception of its own and repeats its step, with no resync. Its step 1 is summed with the others' step 2.

**Cause.** Graywire sees only calls.

**Fix.** None is possible. Take a right program whose step 2 happens to have step 1's inputs on that rank. It makes the same calls with the same bytes at the same times, and its sum must succeed. Only the caller can tell the two apart, and a label (`step=`) is how it does.

**An attempt.** Under DDP there is more to see than calls. [A trial](../designs/labels-by-updates.py) labelled each call with its rank's count of updates and of Graywire's own `ValueError`s, on two real ranks.

| Rank 1 | Today | With those labels |
|---|---|---|
| Repeats its step after an exception before its update | Mixed | Refused |
| Repeats it after an exception after its update | Mixed | Mixed |
| Skips a batch after an exception in its loader | Mixed | Mixed |
| Skips a batch after a `ValueError` of Graywire's | Mixed | Refused |
| Makes the call again after that `ValueError`, as the manual allows | Right | Refused |
| Runs out of batches under DDP's `join` | Right | Refused |
| Gives its gradients, and makes no updates itself | Right | Refused |

Each mistake that it catches has a right program with the same counts, and the two others leave no difference in any count. So it was not made the default. A program can give such a label itself.

**Test.** `python/tests/test_limits.py`, `test_a_rank_that_goes_back_unsaid_is_not_summed_with_the_next_step`, which is expected to fail without labels, and passes with them.

**Cost.** None.
