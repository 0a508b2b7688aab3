# X9518: A new leaf tensor is cut off, and a leaf's gradient is lost

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md) and what followed it.

**How it showed.** A model drew new points that require a gradient, and a replacement raised that they had no graph. Another summed such a tensor's gradient over three steps, and after a death ended with other weights and no error.

**Cause.** The fix of [X9511](X9511-a-tensor-that-is-trained-by-hand.md) took any new leaf for a part of a graph, and recorded no gradient.

**Fix.** A leaf is recorded with its gradient, and handed over as a leaf. One that the replacement's script has made is written to, since an optimizer may hold it.

**Test.** `python/tests/test_train_between_calls.py`, `test_a_leaf_that_is_made_between_calls_is_handed_over`, `test_the_gradient_that_a_leaf_keeps_from_step_to_step_is_handed_over`.

**Cost.** The gradient counts towards its rank's share of the record, and is lost as any of a rank's own tensors may be, in which case all raise.
