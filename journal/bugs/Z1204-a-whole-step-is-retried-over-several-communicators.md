# Z1204: A loop that retries a whole step over several communicators adds up different steps

**State:** open.

**How it shows.** Four ranks use plain communicators, as a grid of 2 by 2. Each step sums a column and then a row, and the loop tries the whole step again on `StepFailed`, with no resync.
Rank 1 is late for its row in step 1, once. Ranks 0 and 1 then repeat the column's call of step 1, which had succeeded, while ranks 2 and 3 make that of step 2. They get 310 where 40 and 400 are right, with no error.

**Cause.** Each communicator pairs calls by its own count, and a blocking call recovers by itself. Nothing tells the column that a failure in the row has sent some of its members back.

**What avoids it.** Retry only the call that failed, or have all ranks `resync(step)`, as [python.md](../../docs/python.md#when-a-call-fails) says. With `step=` labels the same loop got errors, and no wrong sum.
PyTorch's backend does not recover by itself, and its `recover` asks for the step ([Z1202](Z1202-a-recovery-with-no-step.md)).

**Left to try.** A process that has used several communicators (`engine/usage.rs`) could need a step after any failure. That would also refuse the loop that retries only the failed call, which is right.
To spare that loop, a failed communicator could refuse its process's calls on the others until it has been retried or resynced. A step whose first call is the one that failed needs more thought.

**Test.** None yet.
