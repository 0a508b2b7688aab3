# X1104: `init` can take twice its timeout

**State:** mended. Other waits of the start were bounded later ([X3801](X3801-ranks-that-restart-singly-never-start.md)).

**How it showed.** When the store was slow to answer, `init` with a timeout of 1 s returned OK after 1.83 s, and one with 2 s was still running after 2.5 s. It breaks D25.

**Cause.** Each wait of the start had the whole timeout: for the embedded store, the launch, the claim, the roster, the arrivals and the first join. All began again if the store lost anything.

**Fix.** They share one `Countdown`. The driver keeps what is left of it for the process's first join, so that Rust's `init` and Python's need no rule of their own.
The store was at first asked who was missing once the time was up, which could add 4 s. A thread now asks beside the wait, four times at most in its last 4 s, and the wait for the embedded store's files shares the countdown too.
A start that failed after its engine had started still lingered as any close does, for 1.25 s beside a paused peer and store, and by the code for 5 s more if the ranks serve the store across machines. It now [leaves](../../docs/internals/bounds.md) within the same countdown.
`init_process_group` gave its timeout to the meeting in PyTorch's store, and then again to the start, which now has only the rest.

**Test.** `crates/graywire/tests/join_timeout.rs`, `the_first_join_has_only_what_the_wait_for_the_ranks_has_left` and `a_start_whose_store_is_lost_ends_at_its_timeout`;
`python/tests/test_bounds.py`, `test_a_start_that_fails_does_not_linger_for_a_paused_peer_and_store` and `test_the_meeting_in_pytorchs_store_and_the_start_share_one_timeout`.

**Cost.** A start that fitted only by taking longer than it was allowed now fails, and the first join gives a tenth of its time, or 1 s at most, to leaving. The error of a first join names the time that was left to it. Format: rank 0 may write several entries on who is missing, under new names.
