# T14: One rank's orderly exit breaks messages between the others

**State:** mended.

**How it showed.** A pipeline's first stage finished, and the second could no longer send to the third.

**Cause.** Any exit ends the epoch, and that failed every transfer.

**Fix.** The log says whether an exit was orderly. While that is all that has befallen the communicator, only collectives and transfers with that member fail, and a receive from anyone once nobody is left. A crash, a replacement or an `abandon` still fails them all, so that every rank comes to the recovery. Python's blocking calls recover first only if they have to.

**Test.** `crates/engine/tests/job/messages.rs`: `an_orderly_exit_fails_only_the_transfers_with_that_member`, `a_crash_after_an_orderly_exit_fails_every_transfer`. `python/tests/test_messages.py`: `test_a_blocking_transfer_recovers_only_if_it_must`.

**Cost.** Format: a field in the log's entry for an exit. A receive from a living member that will send no more, having seen that exit, now waits out its deadline.
