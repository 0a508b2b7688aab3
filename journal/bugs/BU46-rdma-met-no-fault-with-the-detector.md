# BU46: The suite met no RDMA fault with the default detector

**State:** mended.

**Found by.** A reading of the journal's changed tests.

**Cause.** 0f78d114 took two tests out of the short set, since links were slow to return on a starved machine.

**Fix.** Both are back, beside the one that had replaced them. They passed at a load of 30 to 70 on 32 cores. The slow return itself was not traced.

**Test.** `scripts/test-rdma --short`: `healthy_links` and `dead_late_and_killed`.

**Cost.** 33 s.
