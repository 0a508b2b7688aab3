# TB1, TB2: A load loses which object an attribute holds, a deque's bound or a set's order

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** An object's `state_dict` left out a member of an `Enum` or a function, or its load made a deque without its `maxlen`. Nothing was refused, and the bits differed after a kill.

**Cause.** The list of an object's contents had one word for all code and sealed objects, and only the members of a container.

**Fix.** The list names each, and has a deque's bound. It has the order of a set of numbers if the steps go through that set. To list every set's order would refuse those that only test for members.

**Test.** `test_a_load_that_loses_it_is_refused_with_no_fault` in `test_train_kinds.py`.

**Cost.** Snapshots have a third form. Of an older one, only the entries that both forms have are compared.
