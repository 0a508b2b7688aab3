# No count outlives a process

## The problem

Members pair their collectives by counting them. A replacement has no count, and was given the survivors'. That is right only if its caller's next call is theirs, which
Graywire cannot see. The package's own retry loop, one kill and a restart of the same script gave 201 and 2010 in place of 300 and 3000, with status 0
([Y7](bugs/Y7-a-restarted-script-takes-the-survivors-place.md)). Much code tried to keep a dead process's count alive: a table in shared memory, and notices to two keepers on other servers.
It was the cause of four later bugs, and still gave 1200 for 300 if the process had died cut off ([X4601](bugs/X4601-a-dead-process-takes-its-count-with-it.md)).
No record of the count could have mended Y7, since that count was right. It was the caller that was elsewhere.

## The decision

Each join says whether the callers are known to be at one place (`outcome/join.rs`, `Agreement`). They are if all have kept their counts, if all are at their first call, or if all
have given the same step to a resync. Otherwise every member refuses collectives by itself, with no message. It is part of the join's commit, so all members know the same, and one
that misses it is told as of any join.

| Option | Why not |
|---|---|
| Compare the labels (`step=`) of the first call | The calls of one step share a label, so a replacement's first bucket would run with the survivors' third. And a mismatch of labels is a `StepFailed`, which the loop retried until it was stopped |
| Have the recovery fail, and keep the replacement out | Its `init` could not return, so its script could not say where it is. Nor could it be sent any state first |
| Let a replacement ask for the survivors' step, with no error for them | It needs a third kind of vote, repeated until all survivors have given a step. And the survivors must learn that somebody lacks the state anyway. The mismatch tells all of them, and names the member to take it from |
| Mark the communicator, and not the process | A shrink that leaves the replacement out would then need a step for no reason. The mark (`is_adrift`) is the newcomer's, and goes with it |

- **A replacement's first join used to count as a resync.** Now it does not, so survivors can wait in `resync(step)` while it starts and makes its groups. Each of its joins
  meanwhile is a recovery that ends one more epoch, and the survivors back off as they do for any.
- **A subgroup whose members are all new** cannot tell a restart from a first use. It needs a step unless it was opened from a communicator that needed none. So a lost server's
  own groups wait too, while groups that are made after the recovery do not.
- **A job whose processes are all new** needs none, as no new job does. But a process that has worked in a shrunk job has no count in the whole one either. So a replacement that opens any
  communicator before it has joined the job is adrift there too.
- **Messages are refused too.** At first they were not, as a stream had its own warning of a new sender. A retry loop swallowed that ([Z1201](bugs/Z1201-a-restarted-stage-takes-later-messages.md)).

## What went wrong on the way

- `count_fuzz.rs` had excused the calls of a replacement that had not resynced. Without that excuse, its seed 19 found a hole in the first version: a replacement whose *first* join
  was a resync, and which was told that this had timed out though it had committed, was not fenced. First joins had always been taken for ones that keep no place.
- The first version gave `ResyncNeeded` to a fenced rank too. That broke the promise that its collectives are fenced, and listed, until it acknowledges. It now gets `Fenced` first.
- A step in each request and two in each join made a dropped subgroup 653 bytes, against a limit of 600. Boxing the requests, and sharing one record of the members among communicators of the same ranks, put that right.
- The exemption for a job of new processes let in survivors that answered an error by `close` and `init` ([Z101](bugs/Z101-survivors-join-again-beside-a-restarted-script.md)).
- Two fuzzers went on passing while their resyncs had no step, only because each was then refused at once. A refusal makes a test that looks for a wrong sum pass by doing nothing, so their callers had to give a step too.
- Two seeds that showed known issues no longer do, since their stories changed ([X8802](bugs/X8802-a-recovery-times-out-after-all-faults.md), [X4906](bugs/X4906-two-rare-seeds-with-a-store-that-forgets.md)). Neither is mended.

## What it costs and removes

A program that takes replacements needs one more line, and a replacement one more join, or two if it learns the step. The keepers, their message, the shared table and the exemption for a job that
grew whole by a recovery are gone. The engine has 332 lines fewer and 291 more, which include the new errors and requests, and the driver and the multipath layer 60 fewer in all.
The judge of `audit/unruly.py` no longer has to guess where a replacement's count began.

What is left needs a false statement: ranks that give one step from different places, or that are stopped by one call and go on from different places ([Z1202](bugs/Z1202-a-recovery-with-no-step.md)).
