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
So `graywire.init()` now uses the backend's challenge and response at the lent store. That costs an import
of PyTorch, and in return needs no key and no second port.

**A wrong guess:** that the backend was safe from X9706. A worker that lingered in `recover()` welcomed the
restart's ranks as replacements, and so did a job started by hand welcome another's rank at the default port
([Z202](bugs/Z202-pytorchs-store-welcomes-anyone.md)). A welcome now needs a launch, or a torchrun that is alone or
static. A static one is known by the keys that its agents leave in the lent store, and no longer by its command line.

**What torchrun's store cannot tell** is a worker that has joined nothing, and whose agent is gone, from its successor, if a later
round of the same size is lent the same store. Such a worker gives up when it sees its parent end. One whose agent is only paused, or died
before the package was imported, does not. Reading PyTorch 2.16's agent, a new node never gets that far with the old store, so it takes a node that left and came back. That was not run.

A client of that store in Rust would spare other programs a setting. It was not written: its protocol is private to PyTorch.

## What went

`origin.rs`, `rivals.rs`, `identity.rs`, the attempts `latest` and `next`, and `_site.py`, which told records that
were relayed from another machine's store. Two jobs under PyTorch that share a key, a port, a name and no launch can again be joined by someone who relays between their stores.
