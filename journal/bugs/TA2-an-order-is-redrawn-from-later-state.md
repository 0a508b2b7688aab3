# TA2: An order is drawn again from later state

**State:** mended.

**Found by.** The testing of the mended `train`.

**How it showed.** A sampler read a declared length as its epoch began. After a kill the bits differed.

**Cause.** A load drew the order from the present length, and the comparison did not see a `range`.

**Fix.** All of a sampler's variables are compared. The declared containers that a loader can reach are noted when its iterator is made and before its first batch, and a load puts those values back while it draws the order. A sampler that remembers what it read later in an epoch is refused, and needs a `state_dict`.

**Test.** `ta2_` in `test_train_loaders.py`.

**Cost.** Those containers are copied twice in each epoch, and the copies are in each snapshot.
