# A run loads only what it descends from

## The problem

Four reports ended with another run's weights and status 0: [TR3](bugs/TR3-a-spare-keeps-a-finished-runs-snapshot.md), [TR11](bugs/TR11-a-returning-host-gives-a-trial-the-last-ones-weights.md), [TR13](bugs/TR13-os-exit-keeps-a-finished-runs-snapshot.md) and [UR10](bugs/UR10-a-named-run-keeps-its-nan-through-a-rollback.md). In each, only an erasure stood
between a run and a snapshot that it must not load. The erasure had missed a host, or had not happened.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The launchers' plan names the calls that have returned, and every launcher erases them | It misses a host that is away at the end, and does nothing under torchrun |
| Each record names the lineages that came before it | That mends a sweep. A finished run leaves no record for the next one to read |
| A host that is named in a record, and lacks the folder, speaks against it | An emptied memory would then lose a good snapshot. And the stale record does not name the hosts that came after it |
| A count of generations for each name | A run that begins on new hosts counts from 0, and an old spare's higher count would void its snapshots |
| The time of the last good end | It needs clocks that agree, and a file that every named run leaves for ever |
| **Notes that name a lineage and one end of its call** | Chosen |

The notes are a grow-only set, so any two hosts can merge theirs with no order and no clock. The folders of the job in which the call ended carry the note too, and that is their proof. So a script that
fails after `train` still resumes, while a copy from before that end does not.

A first design numbered a lineage's jobs, and accepted any copy from the last numbered one on. Two jobs on disjoint hosts can reach the same number, so each end has a random name.

It also closed a lineage whenever one was erased. But a host that returns with an erased lineage of the *same* unfinished call may have the furthest whole snapshot, which a recovery must take.
So an erasure only says *yielded*, and the next end of a call closes those.

A note outlives the run's directory only if its lineage has changed hosts. Otherwise every copy saw the end, and a run with no lost host leaves nothing behind.

## The good end

A host can be cut off between its ranks' exit and the word that all have ended well. Its folder has seen the call return, so no note speaks against it. Each launcher therefore marks its ranks' exit *before* it
tells the others. A returned folder with no such mark proves that the run did not end well, and only that lets a later launcher resume it.

## Going back

The proposal was to keep `latest` in the record. That takes a checkpoint on a lost host's own disk for a rollback, and would send a run that recovers today back to step 0. So each rank marks what it has seen itself, and only
the marks on the new job's hosts count. If just one rank answers `latest`, and its host is away during a rollback, the rollback is not noticed. The runbook's remedy, a new name, does not depend on this.

That missed a rollback on other hosts, once the run had saved the same step again ([FC1](bugs/FC1-a-rollback-on-other-hosts-is-undone.md)). Steps alone cannot show it. A lineage that began at checkpoint 30, beside one that began at 20 and
has saved 30, may be the run's future or its abandoned past. So a start and a checkpoint's first sighting each carry the wall clock's time, and every job hands on the starts that it knows. The clock only closes lineages, and never one that carries the start.

A fall to no checkpoint at all is ambiguous: the script may have been struck as it replaced its only one. Within a launch the snapshot is used. A new launch is refused, which erases nothing.

## A replay behind a checkpoint

[TR10](bugs/TR10-a-replay-saves-over-a-later-checkpoint.md) has one complete fix: never replay a step behind the latest checkpoint. But then any fault within two steps of a save recovers from the checkpoint, and a checkpoint that lacks a generator or a
loader's place gives other bits. That trades a rare loss of steps for a commoner wrong answer. To hold back signals during a replay would miss saves by a clock, and a signal that came before `train`.

A save on a signal always falls in that window, and is followed by an exit or a new launcher. Those two cases now yield, and so does any job whose ranks the launcher has asked to end. That left a fault within two steps of a save, and then a second event within the replay. Two more rules narrow it.

- The snapshot that a checkpoint brings on gets a record as soon as its pieces are copied. A record proves nothing by itself and the last snapshot stays, so this needs no second commit. It only lacks the digests of the next step.
  A fault in that step now resumes exactly, under a new launcher too, and so does one between two checkpoints in a row.
- A script that has a handler for a signal yields to its checkpoint. That covers a signal from anyone, before `train` or in the replay, however the script exits. To hold signals back would cover only those that come inside `train`.

In what remains, the fault comes after the save and before that record. The state of that step then exists only in the checkpoint. If the checkpoint lacks some of it, the only way to the same bits is to run the earlier steps, which may write what they like.
So no recovery has both, and `train` cannot tell a script that saves by a clock from one that saves by the step. It replays, since to yield would make every such fault inexact, where the loss needs a clock to strike as well.

## A host that has left

A finished run's notes reach only hosts that meet one which heard of the end. For a job of strangers the only evidence is on the old host itself.

| Option | Outcome |
|---|---|
| Resume only with proof that the old launch had ended | Not built. A launcher that is killed leaves none, and a requeue on all hosts but one is promised to resume |
| Keep the notes in the user's home too | Not built. Pods share none, and a library should not leave files there |
| A launcher marks its copies when the run may go on without it | Built in 16a1fd0b, and undone. An ordinary requeue began at step 0 ([GA11](bugs/GA11-a-requeue-passes-over-the-survivors-snapshot.md)) |
| **It marks them once a job has loaded the run without it** | Kept |

A launcher that is told to end sets no mark. That is the usual requeue, in which another host has died and the scheduler ends the job.
Marked copies still count if they are of most of the job's ranks, since a loss is worse than a rare wrong resume.

## The test

`python/tests/test_snapshot_descent.py` draws 16 jobs for each seed, on two of four hosts. Between jobs a trial or a run may end, a launcher may miss the good end, or checkpoints may be deleted. Each job keeps one host of the last.
Its state must come from the present run, and from no more than one snapshot back. Four seeds are in the suite, and all four fail on `c39960d5`. Eleven more passed once.

## Cost

No snapshot and no step has another collective call. A recovery sends each host's notes in a gather that it already made, and a start from `start` gathers `latest` once. Each rank makes a few more empty files at a
recovery and at a checkpoint. None of that was timed. To keep its checkpoint safe, a requeue within two steps of a save is no longer exact unless the checkpoint is.
