# X8305: A flag is parted from the hook that it tells of

**State:** mended.

**Found by.** An independent tester of the Python clients, who attacked the fix of [X7201](X7201-a-rollback-leaves-its-flag-behind.md).

**How it showed.** A forward pass that registers a hook once left a replacement with the flag and no hook, and a retry with two hooks, with no error.

**Cause.** Parameters' hooks were not rolled back, and no hook was looked at in a hand-over.

**Fix.** They are rolled back. A module whose count of hooks has changed neither gives nor takes attributes.

**Test.** `python/tests/test_train_attributes.py`, `test_what_a_forward_pass_makes_is_made_once_on_each_rank`.

**Cost.** A counter in such a module is not handed over. That ended with [X8310](X8310-a-ranks-own-attribute-beside-a-buffer.md), whose rule has replaced this one.
