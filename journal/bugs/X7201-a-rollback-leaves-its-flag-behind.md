# X7201: A rollback puts parameters back, but not the flag that says what was done to them

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked `039adaa1`.

**How it showed.** An adapter that is merged for evaluation, a schedule-free optimizer, and a layer that is initialised from the first batch each ended with other weights after one failed step, with no error.

**Cause.** The fix of [X6101](X6101-parameters-that-the-forward-pass-moves.md) rolled back every parameter, but not the plain attributes of modules and optimizers. A change that guards itself against being made twice was undone, and never made again.

**Fix.** The snapshot (`torch/_snapshot.py`) holds those attributes too, with the containers, tensors and arrays in them. A hand-over (`torch/_attributes.py`) gives the plain attributes that have changed on either rank, all of a module's or none.
A module with no tensors of its own gives them only if two ranks that keep their state bear each other out, since it may hold a cache of each rank's own.
A flag may still lie out of reach, as in a closure. So `train` raises if a retry leaves alone a parameter that the failed try moved, or if the ranks' weights differ after the two passes that follow a hand-over.

**Test.** `python/tests/test_train_attributes.py`, `test_a_flag_goes_with_the_weights_that_it_tells_of`, `test_a_flag_in_the_optimizers_groups_is_rolled_back` and `test_all_raise_if_such_a_flag_is_out_of_reach`.

**Cost.** Time and memory: each step copies those containers and tensors, a rollback digests every tensor, and a hand-over takes three more small collectives.
[X8301](X8301-a-ranks-own-labels.md) to [X8308](X8308-a-counter-beside-a-loss.md) refine these rules. [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) has since replaced those of the hand-over.
