# Z1204: A loop that retries a whole step over several communicators adds up different steps

**State:** mended.

**How it shows.** Four ranks use plain communicators, as a grid of 2 by 2. Each step sums a column and then a row, and the loop tries the whole step again on `StepFailed`, with no resync.
Rank 1 is late for its row in step 1, once. Ranks 0 and 1 then repeat the column's call of step 1, which had succeeded, while ranks 2 and 3 make that of step 2. They get 310 where 40 and 400 are right, with no error.

**Cause.** Each communicator pairs calls by its own count, and a blocking call recovers by itself. Nothing tells the column that a failure in the row has sent some of its members back.

The same went for a loop that skipped the rest of a step, and for a step that had a message beside a collective.

**Fix.** After an error, a process that has used subgroups or messages needs a step on every communicator. [whole-steps.md](../whole-steps.md) has the options.

**Test.** `python/tests/test_retries.py`.

**Cost.** A program that retries only the failed call was right, and is refused too, until it says so with `GRAYWIRE_RETRY_IN_PLACE=true`.
