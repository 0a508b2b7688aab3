# VA10: A listener that polls undoes each recovery

**State:** open. It came with [V9](V9-an-old-handles-error-shifts-messages.md)'s fix, and mixed steps were worse.

**Found by.** The testing of the record of errors.

**How it showed.** A thread polled an `irecv` that `recover` had ended, and then waited on it. The recovered job was refused, in 40 tries of 40.

**Cause.** An error counts when a caller is handed it, however late. Nothing tells a listener that will drop it from a loop that will repeat its step.

**Test.** `audit/repros/views/VA10-a-polling-listener-undoes-each-recovery.py`.
