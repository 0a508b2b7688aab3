# X9511: A tensor attribute that requires a gradient is not seen

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** `after_step` updated such a tensor by hand. After a kill the weights differed, with no error.

**Cause.** It was taken for an object, of which only the identity is known.

**Fix.** It is recorded as any tensor is, and rolled back with its gradient. [X9518](X9518-a-leaf-made-in-training.md) hands that over too.

**Test.** `python/tests/test_train_record.py`, `test_a_tensor_that_the_script_trains_by_hand_outlives_a_recovery`.

**Cost.** None.
