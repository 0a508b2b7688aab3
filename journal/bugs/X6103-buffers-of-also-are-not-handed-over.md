# X6103 = X6105: `train` does not hand over every buffer that has changed

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** A loss in `also` kept a running centre in a buffer that was not persistent. A replacement kept its zeros, and all ranks ended with other weights than with no fault, and with no error.
A survivor that took a peer's state also kept its own value of such a buffer of the model's, if the peer's had come round to its first value.

**Cause.** Only the model's buffers were sent beside the `state_dict`s, and only those that the sender had changed.

**Fix.** Every module's buffers are sent. The taker keeps its own only if it is in no checkpoint, DDP leaves it alone, and neither rank's has changed since `train` first saw it.

**Test.** `python/tests/test_train.py`, `test_the_buffers_of_a_module_beside_the_model_are_handed_over` and `test_a_survivor_takes_a_buffer_that_has_come_round_to_its_first_value`.

**Cost.** A hand-over carries constant buffers too.
