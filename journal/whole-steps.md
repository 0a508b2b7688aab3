# Loops that repeat or skip a whole step

## The problem

Each communicator pairs calls by its own count. An error stops only that communicator's members, and a loop around the whole step then moves them in every other
communicator too. A grid of 2 by 2 got 110 for 20, with no error ([Z1204](bugs/Z1204-a-whole-step-is-retried-over-several-communicators.md)).

## Options

| Option | Why not |
|---|---|
| Refuse other communicators until the failed one has been retried | If the step's first call fails, and the loop skips the step, the next call is on the failed communicator and looks like a retry. The row then gets 11 for 20 |
| Ask for a step only of processes that have used two communicators | In the very first step, the second has not been used yet |
| Let a step given to the failed communicator free the others | The row agrees on step 1, and then repeats the column's call |
| Believe calls that carry a `step=` label | A step with two like calls on the column gives both one label, so the retry's first meets the others' second. Messages carry none |
| Ask for a step after every error | A program with one communicator is provably right, and is the commonest |
| **After an error, every communicator of the process needs a step,** but for one whose collectives are all that it has used | Chosen |

At first, if that one was the whole job's, nothing needed a step: every peer was stopped by the same call, and a peer that has used more refuses for itself.
That was wrong, since such a peer may have sent a message or started a sum already ([Z1701](bugs/Z1701-a-spared-process-meets-another-steps-calls.md)).
A caller may also send a message before it waits for the call that failed, and so before it hears. So the exception is granted only at the next join.

A program that retries each call by itself is right, and cannot be told from the others. It also gains by not resyncing: one row's failure stops no other row, and no message
is lost. So it may say what it does, with `GRAYWIRE_RETRY_IN_PLACE`.

## How it refuses

No message changed. The process marks its count as adrift, as a replacement's is. Its next call there ends the epoch, so that members who saw no error get
`StepFailed` at once, with the first cause. Their next join finds the mark, and all get `ResyncNeeded`. To raise that on the marked rank alone would have left
the others waiting for a deadline, and given one call two outcomes.

Errors of joins count, since a step may begin by opening or recovering a subgroup. So do interruptions of calls that committed. Calls that the caller's own resync ends do not.

## What is left

Graywire cannot see the program's own exceptions. A loop that catches one in mid-step, and starts again, must resync by itself.
