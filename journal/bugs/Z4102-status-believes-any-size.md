# Z4102, BU16: `status` believes any size that a rank claims

**State:** mended.

**Found by.** The fuzz target `status`, after 11,823 inputs. It held 1.7 GB when it was stopped after 12 s. It takes the job's key.

**Cause.** The roll call makes an entry for every rank below the largest size that any answer gives.

**Fix.** An answer with a size or a rank that no job can have is left out. With that alone the corpus took 249 s. The time went into the spines of a fabric that the same input claimed, and not into the size, so no real job was affected (BU16). An impossible fabric is left out too.

**Test.** `fuzz/corpus/status/impossible-size`, and the tests in `tools/console/src/survey.rs`.

**Cost.** None.
