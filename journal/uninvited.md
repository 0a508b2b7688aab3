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

## What is left

A trial that ends on one rank before it has joined leaves no job to protect. That is a skip, which Gloo sums too.
A user who gives all of a sweep's trials one `GRAYWIRE_ATTEMPT` or one launch has said that they are one job.
