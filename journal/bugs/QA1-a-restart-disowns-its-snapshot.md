# QA1: A restart disowns its snapshot, for unwritten memory or a drawn seed

**State:** mended.

**Found by.** The testing of the fix for J1, which had brought it in with `6743ee94`.

**How it showed.** Every restart went back to step 0 if `build` used `to_empty`, or if the script drew its seed before `train`.

**Cause.** Both counted in the part of the label that must always match.

**Fix.** The second build fills new tensors, so unwritten memory differs between the two and is dropped. A seed counts only where the script may have gone on to another call. See [the design](../whose-snapshot.md).

**Test.** `python/tests/test_snapshot_calls.py`: `test_memory_that_build_leaves_unwritten_does_not_make_a_restart_another_call` and `test_a_script_that_draws_its_seed_resumes`.

**Cost.** A script that draws its seed still trains again if it is restarted after `train` has returned.
