# H4: A rank paused in `init` hangs every job of that user on the machine

**State:** mended.

**How it showed.** Its own peer and an unrelated job stayed in `init` beyond their timeouts, and a third job could not exit.

**Cause.** One lock served all of a user's jobs, and was waited for without limit, as was the store's command.

**Fix.** The lock is each job's own directory. It is waited for until the join timeout, or for a second in `close`, and the store's command likewise. A program that was run as the store and calls `init` is refused.

**Test.** `crates/join/src/runtime_dir.rs`, `a_process_that_is_paused_in_the_gate_holds_up_only_its_own_job_and_not_for_ever`; `spawn.rs`, `a_command_that_never_answers_is_given_up`.

**Cost.** The lock is polled for, so a wait for it may be an eighth longer.
