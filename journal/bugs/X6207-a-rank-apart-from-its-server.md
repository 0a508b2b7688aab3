# X6207: A replacement on another machine than its server's makes all wait, and nothing says why

**State:** mended as to the reason, which is now given at once; the wait is impossible to avoid.

**Found by.** An independent tester of the operator's tools.

**How it showed.** One of a host's two ranks died, and was started on a spare host. All ranks waited out the join timeout, and got a bare `TimedOut`.

**Cause.** The first processes fix who shares a server, and those ranks talk only by shared memory. Nothing compared a replacement's place with its neighbours'.

**Fix.** The ranks of that server compare their network namespaces (`driver/placement.rs`). One that is waiting to join logs `misplaced` at once, and its timeout gives the reason.

**What is impossible.** The tester's script asks for a refusal, and still fails. But a server can be moved rank by rank, even while the rest of it runs, and until the last has come the job is in just this state.
So a refusal at any time within the join timeout would also refuse a move that succeeds. The job cannot go on until that server's ranks are together.

**Test.** `tools/cli/tests/network/nics.rs`, `a_replacement_that_is_placed_apart_from_its_server_is_told_so`, and `a_servers_ranks_can_be_moved_one_by_one` for what a refusal would break.

**Cost.** A replacement reads its neighbours' first claims. When a whole server moves, the first to arrive may log the warning too.
