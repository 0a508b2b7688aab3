# Z401: On a mesh, errors name healthy ranks

**State:** mended.

**How it showed.** With rank 7 of a 2 x 2 x 2 mesh killed, 4 of 7 survivors named another rank.

**Cause.** Each communicator named the member that it had waited for, or that had left it, and knew nothing of why.

**Fix.** That member passes the first cause on: see [first-cause.md](../first-cause.md).

**Test.** `crates/engine/tests/job/meshes.rs`, and `test_a_survivor_that_shares_no_group_with_the_dead_rank_names_it`.
