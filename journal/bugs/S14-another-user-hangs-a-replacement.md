# S14: Another user can hang a replacement

**State:** mended.

**How it showed.** A user took a dead rank's socket name and filled its queue. The next replacement never joined, and never exited.

**Cause.** It greeted each neighbour's first process by a blocking `connect`.

**Fix.** The connection does not block. A greeting that finds a full queue is tried again every 20 ms, since anyone can fill a real
neighbour's too, and accepting is bounded in each turn.

**Test.** `tools/cli/tests/network/strangers.rs`: `another_user_who_takes_the_names_of_dead_ranks_holds_up_no_replacement`.

**Cost.** None.
