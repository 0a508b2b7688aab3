# J5: Taking a snapshot changes an FSDP2 run

**State:** mended.

**Found by.** The testing of `train`, on `7c2265bb`.

**How it showed.** With validation or a teacher under FSDP2, and no fault, the weights depended on where snapshots fell.

**Cause.** A forward pass with no backward pass leaves the root's parameters gathered. Each snapshot resharded them.

**Fix.** A snapshot reads through gathered parameters to their shards, and saves the gathered values, which may be stale. A load gathers and overwrites them. The first try crashed the next pass: see TA4.

**Test.** `j5_a_teachers_root_stays_gathered_while_its_shards_change` in `test_train_internals.py`.

**Cost.** Such a snapshot also holds the root's whole parameters, once for all ranks.
