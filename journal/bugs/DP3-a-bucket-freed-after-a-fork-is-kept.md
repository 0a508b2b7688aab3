# DP3: A bucket that has been through a fork keeps its pages after it is freed

**State:** mended.

**Found by.** Two testers, on the unchanged programs of c39960d5. They named it DP3 and PT7.

**How it showed.** Each rank still held 256 MiB after 65 s, where 30 s are promised.

**Cause.** Only a new bucket or a large call looked at the blocks that children had left.

**Fix.** The heap's sweep looks at them all.

**Test.** `two_sweeps_free_the_pages_of_a_block_whose_children_have_gone` in `crates/shm`.

**Cost.** None.
