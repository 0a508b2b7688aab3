# LM5: Ranks that finish leave a slow one fenced

**State:** mended.

**Found by.** A tester, on the unchanged programs of `c39960d5`.

**How it showed.** The links to rank 0's server had queues of 2.5 s during a job's last all-reduce, whose deadline was 60 s. Four ranks of six got OK and exited. Rank 0 and one other got `Fenced`. Queues of 1.5 s never showed it.

**Cause.** By reading: `close` waits at most 1 s for peers to acknowledge (`LINGER`, in `crates/graywire/src/driver`), so what the queue dropped is never sent again. An exit's entry has no count of commits, so the root has lost most deciders and stays in doubt, as in X1406.

**Fix.** A rank that closes, and whose small messages are still unacknowledged after half a second, writes in the log how many of those communicators' calls have committed (`Engine::handle_leaving`). The rank that is behind reads that. To wait for it instead would have held every exit beside a lost rank for a whole deadline.

**Test.** `a_rank_that_is_left_behind_learns_of_the_commit` in `crates/engine/tests/job/leaving.rs`.

**Cost.** One more entry in the log for each such rank. If the store cannot be reached either, the rank that is behind is still fenced.
