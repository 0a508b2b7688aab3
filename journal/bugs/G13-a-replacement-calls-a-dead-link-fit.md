# G13: A replacement with a fresh `TMPDIR` calls a dead link fit

**State:** mended.

**Found by.** The testing of the operator's tools.

**How it showed.** Another rank of the machine ran throughout. The link was called fit, and was condemned again with a longer hold-down.

**Cause.** Every replacement gave its file's word the newest version, before it had heard from its neighbours.

**Fix.** Only one whose card is not its predecessor's does so, and it first hears the machine's running ranks. The first fix compared with the job's first machine, so each restart on a spare still did it.

**Test.** `tools/cli/tests/network/drains.rs`, `a_rank_that_comes_to_a_spare_does_not_call_its_dead_link_fit`.

**Cost.** A mended link serves its whole hold-down after a restart in place. A replacement reads the store once more, and on a spare with a paused rank waits 0.2 s.
