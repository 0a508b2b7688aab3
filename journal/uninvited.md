# A new process joins old ones only on someone's word

## The problem

Under `mpirun`, a wrapper ran two trials that differed only in a file. Rank 1 was killed in the middle of the first, and its wrapper
went on to the second. That process had the launch, the command and the variables of the lost one, so it was taken for a replacement.
Rank 0 then summed 1 and 1000. On Gloo the first trial fails and the second is right. Of all the sweeps that were
[tried beside Gloo](trials-that-look-alike.md), this was the only one in which Graywire was worse ([BU3](bugs/BU3-two-jobs-with-one-identity.md)).

Nothing that a process can observe tells a retry from a next trial. So the rule infers nothing, and asks for a word: the user's
`GRAYWIRE_LAUNCH` or `GRAYWIRE_ATTEMPT`, or a launcher's higher count of restarts. A process with neither is *uninvited*.
`Turn::is_uninvited_after`, in `roll_call.rs`, is the one place that decides this.

## Who refuses

Only the first of these was run. The others were rejected on paper.

| Option | Why not |
|---|---|
| The newcomer raises after its first join, if that needs a resync. A prototype of 15 lines | No wrong sum in that trial, but the refusal uses up the newcomer's trial. Its wrapper is then a trial ahead of the others for good, and the next pair is summed. It also trusted every process under torchrun |
| Count the processes that each rank has had, and let only equal counts meet | If rank 1's first trial dies before it reaches the store, and rank 0's times out, their second trials have different counts. Today those meet, as on Gloo. The refusal would put them out of step |
| The newcomer waits at the roll call until all ranks are new | The survivors wait for a replacement for the join timeout, and the newcomer's timeout ends at about the same moment. It then goes on to its third trial as they begin their second |
| Each process says in the store that it has joined | One more write for every rank, and a paused rank may not have made it |
| **The newcomer says in the log that it is uninvited. Whoever had joined by then refuses to join that rank** | Chosen |

A survivor knows exactly whether it had joined, and the log orders the word before the newcomer's own entries. Its `recover`, `resync`
or `shrink` ends at once if it needs that rank, so its wrapper goes on while the newcomer is still waiting. The sweep loses the one trial, as on Gloo.
A survivor that can do without the rank, by a shrink or because it is about to end, is not affected.

At PyTorch's store an uninvited process is not welcomed. It knocks with no nonce, and a waiting member writes the word to the log for it.
Each replacement leaves its turn at that store, so that the next trial after a restarted worker is compared with that worker, and not with the first.

`graywire.run` counts a rank's forks at the end of `GRAYWIRE_SUPERVISOR`. A higher `TORCHELASTIC_RESTART_COUNT` would have been simpler,
but scripts read that, and would then differ between the ranks of one job.

## What the tests found

- An elastic torchrun takes no replacements, so at first its newcomer did not knock. The survivors then waited out their timeout.
- A survivor that closed after the error and called `init` again was a fresh engine, which had never joined. Its turn shows the job that
  ended in an error, and an uninvited process no longer fits such a turn. The first version let it through as a replacement that had skipped a job.
- Every test had a store of PyTorch's that outlived rank 0. With rank 0's own, the newcomer's trial ended with that store, and [the next two trials were summed](bugs/BK1-a-kill-puts-a-sweep-out-of-step.md).

## Which cases no library can see

Each remaining wrong sum was checked against two arguments. **A:** a sound job has the same processes, variables, calls and times, and must be summed.
**C:** a host that is cut off looks like a dead one, and what only dead processes knew is gone. This was done by reading, and by the tests named in the bugs' records.

| Case | The sound twin, or what is gone | Holds |
|---|---|---|
| A kill in mid-trial (BU3) | A wrapper's retry, which now needs a word | **No.** Mended |
| A survivor gives up a failed trial, and meets a restarted script (SB16) | A survivor that starts again to meet it, which now needs a word | **No.** Mended, unless that word is given |
| A skip, or a failure before the import (ST7, BU3) | A job whose ranks have other inputs or variables | Yes |
| A wrapper's first trial times out in `init`, and its second meets a late rank's first | Both are at their second, and the late rank's first died before it reached the store | Yes, though Graywire's code did run |
| Threads or children side by side (SB6, SC6, SC9) | A job beside a helper | Yes |
| Static torchruns (SD1) | Nodes with paths of their own, or an agent that is started again before the job has begun | Yes |
| One launch for two runs, Open MPI 5's included | The ranks of one run | Yes, for all that is compared. Gloo sums them too |
| A repeated step, or a false step (KN4, KN7, KN8, RB13) | A program whose next step has those inputs | Yes |
| A second set of processes, a false word, or more launchers (KN5, KN6, KN12) | The first set may be dead | Yes. With its disk, the store keeps the second set out |
| The count of commits, and a shrunk job's steps (KN13, KN16) | Only the dead knew them | Yes |

## What is left

A trial that ends on one rank before it has joined leaves no job to protect. That is a skip, which Gloo sums too.
A user who gives all of a sweep's trials one `GRAYWIRE_ATTEMPT` or one launch has said that they are one job.
