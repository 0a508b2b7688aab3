# H11: A live rank ignores the news of its own exit

**State:** mended.

**How it showed.** After one liveness connection was reset, the log said that a living rank had exited. Nobody listened to it again, it was never replaced, and no step committed.

**Cause.** Only a later process's arrival made a rank `Superseded`.

**Fix.** So does its own exit in the log. Its calls end with that error, and it can be replaced. That a handshake no longer causes such a reset is part of the liveness connections' own fix.

**Test.** `crates/engine/tests/job/joins.rs`, `a_rank_that_reads_of_its_own_exit_is_superseded_and_can_be_replaced`.

**Cost.** A false exit costs the process. It cannot announce itself anew, since its neighbours have taken back the memory that they lent it.
