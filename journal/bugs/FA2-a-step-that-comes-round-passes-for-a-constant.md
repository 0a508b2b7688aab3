# FA2: A step that comes round again passes for a constant

**State:** mended.

**Found by.** A tester of the first fix of NA1.

**How it showed.** The shrunk job went back from step 5 to a checkpoint, and regrew at step 5. No state was copied, and the replicas differed.

**Cause.** Only the step at the shrink was compared with that at the regrowth.

**Fix.** A step is no constant once a process has given two.

**Test.** `crates/engine/tests/job/histories.rs`, `a_step_that_has_varied_is_no_constant_though_it_comes_round_again`.

**Cost.** None.
