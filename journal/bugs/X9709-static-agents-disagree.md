# X9709: The nodes of a static torchrun disagree about their attempt, and never restart

**State:** mended. It came with [X9705](X9705-a-static-restart-waits-alone.md)'s fix.

**Found by.** An independent tester of that fix, with real processes.

**How it showed.** Node 0 left out `--node-rank`, so its workers took the next attempt, and the others' did not. With `PET_NODE_RANK` none was known for static.

**Cause.** Only that flag was taken for a sign of a static rendezvous, which is torchrun's default.

**Fix.** Any command of torchrun's for several nodes is static unless it, or `PET_RDZV_BACKEND`, names another rendezvous.

**Test.** `settings/launch.rs`, `a_static_rendezvous_is_known_by_its_command`.

**Cost.** None.
