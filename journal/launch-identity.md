# One identity for each start

## The problem

Three wrong answers came from start-up, each with default settings and status 0.

- `mpirun` in a Slurm allocation gave three jobs of one rank, whose sums were 1, 2 and 3 where 6 is right
  ([Z201](bugs/Z201-mpirun-inside-slurm-splits-the-job.md)). Rank and size were each taken from the first launcher that had one.
- Two jobs with one key summed each other's inputs, 1001 for 2, on any port ([X2](bugs/X2-two-jobs-with-one-key-and-port.md)).
- A restart by torchrun joined a worker of the last attempt ([X9706](bugs/X9706-a-rank-that-lingers-in-init.md)).

`join/` had grown from 1,065 lines to 2,884 by guessing which job a process was in: from its parents, its
command line, the machines' clocks and a list of attempts. Twenty bug files are holes in those guesses.

## Options for the identity

| Option | What is left | Price |
|---|---|---|
| Go on guessing | X2 and X9706, which the guesses provably cannot end | 550 lines, a 5 s wait, a scan of `/proc` |
| Take the key for the identity | X2 as it is, since keys are put in profiles | None |
| Take `GRAYWIRE_JOB` for it | A rerun with the same name joins a lingering rank, which the old guesses often caught | None |
| Let an unnamed job start, and refuse only its replacements | The halves of two jobs still mix as they start | None for most scripts |
| **Refuse a start that nothing identifies** | Only a name that is given to two jobs | One variable for ranks that are started by hand |

The last was chosen. The identity selects a part of the store, as an attempt did, so nothing compares
launches and nothing can be claimed first by the wrong one (X9702, X9711). A process with a wrong launch
therefore waits, and is not refused at once: it may be the first of a new job. Its error names the other launch.

## Options for nested launchers

| Option | Why not |
|---|---|
| A fixed order, Open MPI before Slurm | `srun` under `mpirun -np 1` then makes jobs of one rank, which is the same bug |
| Always refuse if they disagree | `mpirun` in an allocation is ordinary, and would need a setting |
| **Compare the variables with the ancestors'** | Chosen. Going up, the innermost launcher's are the first to differ |

Where the ancestors cannot be read, two facts remain: a batch script is outermost, and whoever sets both
`RANK` and a launch is placing a smaller launch's tasks. Anything else that disagrees is refused.

## torchrun

Its variables cannot name a start on several nodes: agents count restarts apart, and the lent port stays.
So `graywire.init()` now uses the backend's challenge and response. That costs an import
of PyTorch, and in return needs no key and no second port.

**A wrong guess:** that the backend was safe from X9706. A worker that lingered in `recover()` welcomed the
restart's ranks as replacements, and so did a job started by hand welcome another's rank at the default port
([Z202](bugs/Z202-pytorchs-store-welcomes-anyone.md)). A welcome now needs a launch, or a torchrun that is alone or
static. A static one is known by the keys that its agents leave in the lent store, and no longer by its command line.

**The lent store was not enough.** It cannot tell a worker that has joined nothing, and whose agent is lost, from its successor. Nor could
the ranks meet there at all once a spare had become rank 0, since PyTorch 2.16's other agents keep the old address.

| Option | Why not |
|---|---|
| Give up when the parent ends | Landed first. It misses an agent that is paused, or that died before the import |
| Refuse a worker that is much older than rank 0 | A guess by clocks again |
| Refuse every elastic restart with a lent store | That is torchrun's default |
| **Read the round from the agents' own rendezvous, and meet there** | Chosen |

A worker goes on only if its own agent, an ancestor, is in the present round. That reads PyTorch's private state, at an endpoint that only the agent's
command line gives. Where either fails, as for an agent that another program has made, it refuses and names the setting that gives each start a port. A static agent is never
given up while it lives, so there a worker need only see that it still has one.

A client of that store in Rust would spare other programs a setting. It was not written: its protocol is private to PyTorch.

## What is left

This list proved too short: see [who is in a job](who-is-in-a-job.md).

Each case needs one identity to have been given to two jobs: one `GRAYWIRE_LAUNCH`; one command, which a wrapper runs twice at once in one task
([Z204](bugs/Z204-two-programs-of-one-task.md)); or, for PyTorch's ranks that are started by hand, one store. PyTorch has no default for that
store's address, and Gloo sums such halves too.

## What went

`origin.rs`, `rivals.rs`, `identity.rs`, `marker.rs`, and the attempts `latest` and `next`. `_site.py` was deleted too, and put back: it guesses no job, but keeps
out someone who relays records between two stores, and without it two jobs that share a key and have no launch could be joined so.
