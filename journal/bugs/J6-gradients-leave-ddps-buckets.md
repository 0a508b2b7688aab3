# J6: A load parts gradients from DDP's buckets

**State:** mended.

**Found by.** The testing of `train`, on `7c2265bb`.

**How it showed.** Three ranks with `gradient_as_bucket_view=True`, and gradients that outlive a step, ended with other bits.

**Cause.** A load assigned new gradients. DDP rounds the division by the job's size otherwise for a gradient that is not in its bucket.

**Fix.** A load runs one backward pass of zeros, which makes DDP hand out its views, and copies into those. With a communication hook, that pass also lays the buckets out in the saved order. A static graph rebuilds its buckets instead. The order is not known between DDP's first reduction and its next forward pass, nor beside sparse gradients.

**Test.** The two `j6_` scripts and `a_hook_clips_each_bucket` in `test_train_internals.py`.

**Cost.** One more all-reduce in such a recovery.
