# X6207: A replacement on another machine than its server's makes all wait, and nothing says why

**State:** mended. The job still cannot go on until that server's ranks are together.

**Found by.** An independent tester of the operator's tools.

**How it showed.** One of a host's two ranks died, and was started on a spare host. All ranks waited out the join timeout, and got a bare `TimedOut`.

**Cause.** The first processes fix who shares a server, and those ranks talk only by shared memory. Nothing compared a replacement's place with its neighbours'.

**Fix.** The ranks of that server compare their network namespaces (`driver/placement.rs`). One that is waiting to join logs `misplaced` at once, and its timeout gives the reason.
To refuse the replacement was rejected: when a whole server moves, the first of its ranks to arrive looks just the same. So the tester's script, which asks for a refusal, still fails.

**Test.** `tools/cli/tests/network/nics.rs`, `a_replacement_that_is_placed_apart_from_its_server_is_told_so`.

**Cost.** A replacement reads its neighbours' first claims. When a whole server moves, the first to arrive may log the warning too.
