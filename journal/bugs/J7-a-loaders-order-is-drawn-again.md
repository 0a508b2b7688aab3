# J7: A loader's order is drawn again

**State:** mended.

**Found by.** The testing of `train`, on `7c2265bb`.

**How it showed.** A `StatefulDataLoader` with a `WeightedRandomSampler` gave other rows after a load, with no error.

**Cause.** torchdata saves a count, and skips that far in a new order.

**Fix.** An iterator notes the generators and epochs from which its order is drawn. A load draws it again from those, and compares the sampler's variables. Saving the remaining indices was not chosen, since a generator's cannot be read without using them up.

**Test.** `j7_a_sampler_has_drawn_its_order` in `test_train_internals.py`, and ten kinds of sampler in the drawn scripts.

**Cost.** The generators' states are read twice for each batch of such a sampler. Five of torchdata's methods are wrapped.
