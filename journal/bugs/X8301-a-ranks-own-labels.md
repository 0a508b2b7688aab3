# X8301: A replacement is given a peer's own labels

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X7201](X7201-a-rollback-leaves-its-flag-behind.md).

**How it showed.** A module with parameters cached labels that depend on the rank. A replacement trained on its peer's, with no error.

**Cause.** Such a module's attributes were handed over even if the other ranks' differed.

**Fix.** Unless two ranks have them alike, they stay if any was made on first use. If the ranks' differ, they go only with buffers.

**Test.** `python/tests/test_train_attributes.py`, `test_what_a_forward_pass_makes_is_made_once_on_each_rank`.

**Cost.** A counter in such a module is not handed over either, and must be a buffer or extra state. That ended with [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md), whose rule has replaced this one.
