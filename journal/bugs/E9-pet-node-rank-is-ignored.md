# E9: `PET_NODE_RANK` is ignored

**State:** mended.

**Found by.** The testing of what the code assumes of other software, on `7c2265bb`.

**How it showed.** torchrun's parser gave 1, and this one nothing.

**Cause.** A new default replaced the one that torchrun's parser had read from the variable.

**Fix.** The default is the variable.

**Test.** `test_a_variable_stands_for_node_rank`, in `test_run_scripts.py`.

**Cost.** None is known.
