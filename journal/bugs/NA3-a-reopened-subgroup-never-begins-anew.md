# NA3: A subgroup that is opened again never begins anew after a retry

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A subgroup's call failed and was retried once. After `comm.resync(step)` and `comm.subgroup(...)`, every call raised `ResyncNeeded`, for ever.

**Cause.** The retry's recovery had left the subgroup joined but in need of a step. Opening it again ended its epoch only in the other states, so no new join followed.

**Fix.** It ends the epoch in that state too.

**Test.** `crates/engine/tests/job/histories.rs`, `a_subgroup_that_all_open_again_begins_anew_though_it_had_been_retried`.

**Cost.** None.
