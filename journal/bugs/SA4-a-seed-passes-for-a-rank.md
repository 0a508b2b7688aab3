# SA4: `--seed 1` passes for rank 1 after a preparation

**State:** mended.

**Found by.** A second testing of starts, after the rule had landed.

**How it showed.** A wrapper ran a program that imported PyTorch, and then a sweep whose first trial failed on rank 1. Two trials were summed.

**Cause.** The wrappers' histories could differ by an eighth, which was then more than a short program.

**Fix.** The allowance is fixed.

**Test.** `the_next_trial_of_a_sweep_does_not_pass_for_a_rank`, in the settings' `origin.rs`.

**Cost.** After another program, ranks with their own numbers as arguments may need `exec`.
