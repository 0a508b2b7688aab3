# A wrapper's n-th run meets only the others' n-th

## The problem

Three rounds of testing each found a new way to sum two trials of a sweep: [BK1](bugs/BK1-a-kill-puts-a-sweep-out-of-step.md), and then
[TR1](bugs/TR1-two-failed-ranks-put-a-sweep-out-of-step.md), [HR6](bugs/HR6-one-kill-in-a-long-step-mixes-two-trials.md) and
[BR10](bugs/BR10-an-emptied-store-puts-a-sweep-out-of-step.md). In each, one run of a wrapper ended on some ranks and not on the others. Each fix had
tried to make one more such ending happen on all ranks alike. That cannot be finished, since a timeout or a kill can always come to one rank alone.
Nothing checked whether it had worked.

## The rule

The order of the runs is all that says which unnamed trials belong together, so that order is checked. Each run leaves a note on its own machine
(`crates/settings/src/wrapper.rs`), and ranks whose counts differ are refused (`Turn::problem`). The count does not depend on why a run ended, on any
timing, or on the store. What keeps a sweep in step after a kill is now only for availability: if it fails, the result is a refusal.

## The options

Only the last was built.

| Option | Why not |
|---|---|
| After a death in mid-job, no unnamed job begins in the launch | The mark would be in the store, which TR1 and BR10 both lose. And that death is not what does the harm: it ends one trial on every rank. Gloo goes on after it |
| After any run without a job, that wrapper begins no unnamed job | It is safe, and needs no comparison. But it ends a sweep at the first trial that all ranks skip as done, or that all reject for its arguments |
| The rank that is behind fails, and the one that is ahead waits | It mends the sweep if the counts are right. If rank 0 has run the command once to prepare, it sums every trial with the wrong one, where the old code was right |
| Count only the runs since the last job | A start can succeed on one rank and fail on another. Those counts then differ for good, and one more slip makes them equal while the trials differ |
| **Count all runs, refuse a difference, and never forget that refusal** | Chosen |

[An earlier entry](uninvited.md) rejected a count, because a refusal could itself put the ranks out of step. That is why a refusal is final.

Counts are compared only once some run has ended without its job. Until then every run has met its partners, and the counts of runs that go side by side
may differ harmlessly.

## A name overrides every guess

`GRAYWIRE_ATTEMPT` was the advice in every refusal, but it lifted only some of them. It now lifts the comparisons of programs, variables, threads,
children and runs. A named job makes no claim for its program's name, which was the cause of [BR11](bugs/BR11-an-emptied-store-keeps-a-wrappers-replacement-out.md).

The inference for unnamed jobs stays, since each part of it still keeps some unnamed sweep apart or lets one start. The count does not replace it:
trials that go side by side have no order, and a run that ends before its import leaves no note.

## A wrong guess

A script that starts all the ranks for each trial keeps them in step itself, so counts with one such script are not compared. The first version took any
two counts of one task for that. A launch's first processes are remembered by one of their counts, and BR10's third trial met its own second's, and was
summed again. The exception now holds only where a wrapper may have several ranks.

The second version took ranks for fresh unless the direct parent had run an earlier run, and ended a line at the first process that was no shell. Both were guesses
about the shape of a script. [FA6](bugs/FA6-a-wrappers-runs-go-uncounted-under-timeout.md) and [FA5](bugs/FA5-one-failed-start-ends-a-sweep-whose-ranks-start-afresh.md)
broke them, one each way. The rule now says what "afresh" means: both ranks have seen the same last run at their store, and their nearest ancestor that is older
than it is the same process.

| Also weighed, and not built | Why not |
|---|---|
| Every ancestor is a wrapper | A refusal is final for its wrapper. One lost run would bar a port until a notebook's server or a cluster's daemon was started again |
| A process that is its own task gives no count | It may be the first trial of a loop that is not seen, and is then summed with the others' second. And `ssh` puts a shell above it anyway |
| Any lasting ancestor below the task is the rank's own loop | It refuses a script that starts all the ranks, if another script has started that one |

## Any program may be a loop

With no launcher, the line went only through processes that looked like wrappers, and so a loop that did not was a wrong sum. The default is now the other way round: every ancestor of the same session
is a wrapper. What had spoken against "every ancestor" was the servers, and those give their children new sessions. An interactive shell does not, but it gives each command a process group, and the line ends there.

The process group alone was weighed as the bound. `timeout` makes one of its own, which would hide the loop above it. A long-lived program that keeps its children in its session, such as a notebook's
kernel or some runners of CI, now counts their runs. If it loses one rank's run there, that port needs a `GRAYWIRE_ATTEMPT` until it is started again.

## The cost

- `python a.py || python a.py`, with no name, is refused if the first run ended on one rank before it joined. Gloo runs that. So is a wrapper that runs the
  very same command once more on one rank. Both need a `GRAYWIRE_ATTEMPT`, since each is also a sweep that has lost a trial.
- So is such a retry if one script has started all the ranks, and only one of them again.
- Different programs that share one `GRAYWIRE_ATTEMPT` are no longer kept apart.
- A wrapped run appends three lines to a file, and reads it twice. Calls are not affected.
