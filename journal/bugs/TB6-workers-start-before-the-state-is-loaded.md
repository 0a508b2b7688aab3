# TB6, TB7: A loader's workers start from other values and generators

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** After a kill the bits differed if a data set read a declared epoch in its workers, or had a generator inside a `Subset`.

**Cause.** Workers were forked before later objects were loaded. Only the outermost data set's generators were saved.

**Fix.** Loaders are loaded last, and workers inherit the declared values that the lost ones had. A worker searches all that its data set and `collate_fn` hold for generators.

**Test.** `tb6_` and `tb7_` in `test_train_loaders.py`.

**Cost.** That search ends after 20,000 objects, and 1,024 members of one container.
