# X2101: A fault changes the last bits of a gradient that `train` keeps

**State:** mended.

**How it showed.** Ranks were killed, paused and made to abandon at random points of `train`, and the state at the end was compared with that of a run with no fault. It differed, alike on all ranks and with no error,
given three ranks, `gradient_as_bucket_view`, and a second optimizer whose gradients are summed over several steps.

**Cause.** DDP divides a gradient that is a view of its bucket by the number of ranks, and multiplies any other by the reciprocal. Once the model had been wrapped afresh, the snapshot was restored, which put copies in the views' place.

**Fix.** After the wrapping only buffers and extra state are restored. It changes no gradient's value. With this and X2103 mended, 70 random scripts with 1181 faults in all ended with the fault-free state, bit for bit.

**Test.** `python/tests/test_train.py`, `test_gradients_that_are_kept_stay_views_of_ddps_buckets`.

**Cost.** None.
