# BK2: A replay can change what no digest has

**State:** open.

**Found by.** [The attempt to break the five rules](../checks.md#the-five-rules-against-wrong-answers), on `a60cc0b2`.

**How it showed.** A count in a file changed step 11, and all ranks were killed in step 14. The run went on in silence if the count had changed only an optimizer's rate, a scheduler's best score, the global generator, the head of a list of 2,000 members, or a tensor that only a lost host's rank had. In those scripts no weight depended on the change.

**Cause.** A step's digest [leaves those out](../../docs/training.md#what-a-replay-compares), and stays on its own host. The other slices of a large tensor are left out too: a change to one element of 64 MiB was noticed only in the replay of step 12. So the rule holds for what is digested, and not for all of `state`.

**Fix.** None. A rate or a generator that matters shows in the next step's weights, so it escapes only in the last step that had ended. The script has broken its side of the contract, and a restart from a checkpoint notices none of this.

**Test.** Expected to fail: `test_known_issue_any_change_to_a_step_that_had_ended_is_refused`.

**Cost.** None.
