# Who is in a job

## The problem

[One identity for each start](launch-identity.md) gave every job a name, and each process worked that name out alone, in Rust and again in Python.
Thirteen wrong sums were then found, most with default settings and status 0. In the worst, two jobs under one torchrun got 201 and 102 for 3 and 300
([PR1](bugs/PR1-two-jobs-under-one-torchrun.md)). They had three causes.

- One clue replaced another: torchrun's store replaced the caller's, its name replaced `GRAYWIRE_LAUNCH`, and the meeting's replaced `GRAYWIRE_ATTEMPT`.
- Some things were never compared: the program at PyTorch's store, the number of earlier jobs, and the agent.
- An inferred clue was part of the name, so that a harmless difference, such as a profiler on one rank, split a job.

The rule that replaced this is in [identity.md](../docs/internals/identity.md#who-is-in-a-job). `Origin` and `Turn` hold its comparisons, once, for both stores.
`python/tests/launchers.py` is its table: six launchers and two interfaces.

## Programs

| Option | Why not |
|---|---|
| Compare every rank's command | `mpirun a.py : b.py` and `--rank 3` are one job, as on Gloo |
| Refuse at once at Graywire's own store, as at PyTorch's | Programs that a wrapper runs side by side would refuse each other. So would a quick rank's next program and a slow rank's last |
| Compare the script's contents | To edit a script while it runs would bar its replacements |
| Compare the variables that the wrapper has set | Profilers set many, and wrappers choose each rank's GPU and NIC so |
| Have all ranks wait for rank 0's offer | Every rank would dial the store outside its tree, and nobody could say who is missing |
| **Compare only if a wrapper may have chosen, and let a program's first rank name the job** | Chosen. It costs one claim for each rank, and a second connection for a rank that takes another's name |

A parent whose own command ends with this one, as a profiler's does, is no wrapper. A container's first process is taken to have one, since it cannot see.

`--rank 1` and a sweep's `--seed 1` look alike on rank 1. The first is common under wrappers and the backend, so to refuse both was too dear. What differs is that the sweep's
wrapper has run one program more, and the only trace of that is its count of its children's page faults. Ranks' own numbers are excused if those counts are within 400.
**A wrong guess:** an eighth of the count was first allowed too, for noise. After a program that imported PyTorch, that hid a whole short one ([SA4](bugs/SA4-a-seed-passes-for-a-rank.md)).
This is evidence and no proof: a small compiled program that fails at once may take fewer than 400.

A static torchrun takes any agent that knows its address, and leaves no trace of a second. Its nodes must now run scripts of one name. Arguments are not compared, since nodes often have their own.

## One job after another

| Option | Why not |
|---|---|
| Put the count of jobs in the name | An error may reach some ranks and not others, and their counts would then differ for good |
| Carry it in the engine's join, and raise `ResyncNeeded` | The documented loop catches that, and goes on to sum the two trials |
| Count failed starts too | No `init` could be tried again ([ST14](bugs/ST14-a-retried-init-never-meets.md)) |
| **Keep a range, from the jobs left with no error to all that were joined, and require that the ranges overlap** | Chosen |

At PyTorch's store rank 0 compares them. At Graywire's, a later process writes its range and waits until every rank's latest fits. A launch's first processes write nothing,
so an ordinary start pays nothing, and a replacement pays a claim and a read.

The first version also kept out a rank that closes and comes back to its running job. Two tests do that. It was then let in always, which let a sweep's next trial into its first
([SA1](bugs/SA1-the-next-trial-goes-back-into-the-first.md)). It is now let in only with a launch given by hand, and only while no other rank has been replaced; a new process is then kept out in turn.
A word in the log that takes such a count back would lift both limits. It was written and not kept, since no document offers this use.

## torchrun

Ranks meet at the agents' endpoint only if their store is the lent one, with no prefix of the caller's. PyTorch does not show a prefix, so one key is written through it and looked for.
A lone agent's attempt is named by its folder. Otherwise the worker must see its agent as the parent of the head of its session, which an adopted orphan does not.
An agent whose connection to the lent store has been closed is of an earlier run.

## Keys

A keyless job across machines had rank 0 make a key, and seal it for whoever answered. No test of "was this job meant for one machine?" could make that safe ([ST18](bugs/ST18-a-stranger-joins-a-job-of-one-machine.md)).
Such a job is now refused. That removed the test, the sealing and the crate `crypto_box`.

## What is left

[Trials that look alike](trials-that-look-alike.md) went on from here. It took up three of the options that are rejected above, each with a second condition, and ended the return of a rank that has closed.
