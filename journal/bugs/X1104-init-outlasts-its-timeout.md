# X1104: `init` can take twice its timeout

**State:** mended.

**How it showed.** When the store was slow to answer, `init` with a timeout of 1 s returned OK after 1.83 s, and one with 2 s was still running after 2.5 s. It breaks D25.

**Cause.** Each wait of the start had the whole timeout: for the embedded store, the launch, the claim, the roster, the arrivals and the first join. All began again if the store lost anything.

**Fix.** They share one `Countdown`. The driver keeps what is left of it for the process's first join, so that Rust's `init` and Python's need no rule of their own.
The store was at first asked who was missing once the time was up, which could add 4 s. A thread now asks beside the wait, four times at most in its last 4 s, and the wait for the embedded store's files shares the countdown too.
One that fails after its engine has started then [leaves](../../docs/bounds.md), which lingers as any close does.

**Test.** `crates/graywire/tests/join_timeout.rs`, `the_first_join_has_only_what_the_wait_for_the_ranks_has_left` and `a_start_whose_store_is_lost_ends_at_its_timeout`.

**Cost.** A start that fitted only by taking longer than it was allowed now fails. The error of a first join names the time that was left to it. Format: rank 0 may write several entries on who is missing, under new names.
