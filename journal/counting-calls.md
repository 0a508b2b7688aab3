# Keeping each caller's n-th call with the others' n-th

## The problem

A loop that skipped a failed step got wrong sums, silently and for the rest of the job. With every rank's input at step s
set to 10^s, and one rank paused for 2.5 s during a recovery, three ranks saw step 2 fail and the fourth saw it OK with 3100:
three ranks' step 3 and its own step 2. The root had committed a join and run a step, while the paused rank held up the fourth's
copy of that commit. The fourth's join rolled on into the next epoch, on the premise that a join has no result to miss.

The protocol was right about what it promised, which was one outcome for each *number of an epoch*. Callers know nothing of
numbers. They know how many calls they have made, and every join forgot that. No check saw it, since the model judged by epoch
and number, and every simulated worker agreed on the step after a failure.

A missed epoch is only one way for the counts to drift. One rank has three calls in flight when the epoch ends and another has one.
A fenced rank goes on calling, and is refused. A recovery times out inside one rank's call while the others wait on. A rank is fenced in a
call that committed, so the others are one further.

## Options

| Option | Mends | Why not |
|---|---|---|
| End each recovery with a barrier, so that a join has an outcome | The missed epoch | None of the other ways, and it adds a round trip |
| Put the count in each call's signature | Every wrong sum | Counts that differ never meet again, so one pause would end a plain retry loop |
| Let labels stand in for the count | Labelled calls | A label names a step, which has many calls |
| **Agree on the highest count at the join, and fail the calls that a rank is behind by** | All | Chosen |

The count rides on the join's vote and commit, so no message is added. A call that a rank is behind by has failed, or been
fenced, on the rank that is ahead, so to fail it is only the truth. It is refused locally, and the next recovery returns at once. A loop
that skips and a loop that retries both fall back into step by themselves.

**The price** is paid by callers that stop at different calls and then retry a whole batch. From outside that looks just like skipping,
so it must not succeed: with three calls against one, batches of three never line up. They get an error that says so, and `resync`,
by which a caller says that it will find its place by other means. The PyTorch layer, the lab and the audit all agree on the step, and use it.

## Wrong guesses

- **That a refused call can always be called Failed.** Once a member has voted for a join, the others may run a broadcast without it,
  and a close that has not heard from it may commit that. So such a call is fenced, and ends the epoch. The model catches the other choice.
- **That it is enough to fence the calls which a rank is behind by when it joins,** if a record had left it behind. The model found that the
  next epoch could end before it made them, after which they were Failed here and OK elsewhere. 2,000 seeds of the campaign had not.
- **That a replacement should always take the others' count.** It would then miss an epoch unnoticed in a subgroup that it opens long
  afterwards. It now does so only if some join may have committed before it came. For that to be exact, nobody votes to join an epoch that is known to be ending.

## Figures

The model's new callers call, rejoin and abandon at any moment. Those of `campaign --unruly` do the same at random, under the short
family's faults, with an input that says which call it is. Neither ever compares notes, and the campaign's must succeed in the end.

| Check | Before | After |
|---|---|---|
| Model: two members, two calls each | Both new properties broken | Holds in 2.8 million states |
| The same with three calls; with a restart; with three members | Not run | Holds in 24.0, 7.1 and 0.5 million |
| `campaign --unruly` | 1,098 of 2,000 seeds broke | 0 of 20,000, in 1.97 million calls, of which 596,485 failed and 160,337 were fenced |

With the count forgotten at the join again, as `scripts/planted-bugs` has it, 540 of 1,000 seeds break.
The old code was given a `call` that counts nothing, so that the model would compile against it.

## Builds that differ

Ranks never compared versions, and a piece carries no offset, so two planners were kept apart only by lengths. Every entry in the store's directory now begins
with a line that names its writer's build, which any later build can read even if it can parse nothing else. Rank 0 publishes a refusal in place of
the roster, so all ranks are told, and a replacement is refused before it announces itself.

The first name was a protocol number with a digest of 65 sample plans. The number can be forgotten, and samples miss a threshold that they do not cross:
we changed four of the planner's in turn, and the digest stayed the same each time.
The name is now a digest of the library's source, which is also less code. It refuses builds that differ only in a comment, so a replacement cannot
carry a fix into a running job. A build from before this check cannot name the other, and if it is rank 0 the rest time out.

## One step number and one cause

[A trial](unruly-callers.md) found that 1,448 of 32,405 failed calls had different step numbers on different ranks, and 6,868 different causes. Both were
a rank's own state. The default label went back to the count of commits at each join, which a rank that misses a join cannot follow, and the cause was that of the
latest epoch's end that the rank had read. Two rounds of patches to the labels had taken 69% to 4.5%.

| Option for the cause | Why not |
|---|---|
| Promise only that the cause is some recent failure | Callers shrink the job by it, and must all leave out the same server |
| The first end of an epoch since the last commit | It needs no count, but after "rank 1 exited" and a recovery, a pause of rank 2 would still be put down to rank 1 |
| **The end of the last epoch that began at or before this call** | Chosen |

Both are now functions of the call's place in the agreed count. The default step number *is* that place, so a retry has the next number, and `committed` in the error says how many succeeded.
A frozen vote says in the log at which count its epoch began, since a rank that missed the join cannot know. If no vote says so, the epoch is taken for a recovery that
did not finish, and changes no cause.

A rank that was behind and started a batch was fenced in the batch's first call that was not behind. That call must not run, or a retried batch would add one bucket to another.
But it need not be fenced: it now waits, unplanned, for the record, and fails with everyone else's. The model caught our first version, which also let in a rank that had outrun the count.

| Seeds 1 and 3 of the trial, or 2,000 of `campaign --unruly` | Before | After |
|---|--:|--:|
| Failed calls with differing step numbers | 472 of 4,617 (seed 1) | 0 of 14,604 |
| With differing causes | 1,539 of 4,617 (seed 1) | 14 of 14,604 |
| Fenced calls, in the campaign | 16,320 | 14,234 |

**In all 14, the odd cause went to a process that was ahead of the others and then ended.** Its count ended with it, the others later made those calls with its successor, and they failed for a new reason.
Such calls may as well succeed, and the checker leaves them out for that reason, but only if it can place the successor by a sum, at or before the call. It [now places it by its step numbers](changed-tests.md#causes-in-the-unruly-callers-trial).
