# BR6: After a shrink, `status` blames healthy links

**State:** open.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** A machine lost its power, and the job shrank. Hundreds of steps later, `status` said that survivors' links were not answering, though each carried half of its server's traffic. It showed in six jobs of nine.

**Cause.** It was not traced to the end. Paths stay marked as stalled, and `tools/console/src/status/loads.rs` puts them down to a NIC without leaving out the servers that were shrunk away.

**Fix.** None has been tried yet. It could leave out those servers' paths.

**Test.** Expected to fail: `audit/repros/operations/BR6-after-a-shrink-status-blames-healthy-links.py`.
