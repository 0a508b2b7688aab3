# X9310: Buffers that `after_step` moves die with rank 0

**State:** mended.

**Found by.** An independent tester of the Python clients.

**How it showed.** `after_step` moved running statistics that the next step used. After rank 0 was killed the weights differed, with no error. So they did after a mere pause, if DDP's last pass had been without gradients.

**Cause.** Rank 0's buffers were shared before the update. And DDP skips its broadcast after such a pass, which a new wrapper does not know.

**Fix.** Each rank's buffers are in the record of [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md). DDP's two switches are carried to the new wrapper.

**Test.** `python/tests/test_train_record.py`, `test_buffers_that_an_update_moves_outlive_a_recovery`.

**Cost.** If rank 0 dies within such an update, all raise ([X8702](X8702-what-is-lost-with-a-rank.md)).
