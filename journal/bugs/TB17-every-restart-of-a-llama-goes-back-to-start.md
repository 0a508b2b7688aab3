# TB17, TB18: A new interpreter disowns or refuses its snapshot

**State:** mended.

**Found by.** The testing of `train` with a fresh batch of scripts, on `4c32678a`.

**How it showed.** Under torchrun, every restart of Transformers' Llama went back to step 0. `7c2265bb` had resumed it. A sharded module with extra state was refused.

**Cause.** The label had a salted hash that Transformers keeps, and the module's paths had a UUID of FSDP2's. The tests forked every start from one process, where neither differs.

**Fix.** Both are left out.

**Test.** `test_tb17_tb18_a_new_interpreter_resumes` in `test_snapshot_trials.py`.

**Cost.** None.
