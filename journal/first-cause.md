# Naming the first cause on a mesh

## The problem

On a mesh a rank is in several communicators, and each worked out its own cause ([naming.md](naming.md)). That was right within the communicator and wrong for
the job. With rank 7 of a 2 x 2 x 2 mesh killed, 4 of 7 survivors named a healthy rank, rank 0 among them: "rank 4 (server 2) abandoned the step". Scripts evict by that name.
A fault spreads in two ways.

- **After an error.** A rank that has had one abandons its other communicators, exits, or just stops calling. Its launcher may also end a neighbour that has had none.
- **Before any error.** A rank that waits for a paused one is late for its next communicator, whose deadline may run out *first*. No close exists yet that could be passed on.

## Options

Only the last was built. The others were ruled out on paper.

| Option | Why not |
|---|---|
| Python keeps its first error, and gives it to `abandon` | It covers neither a crash, nor a wait, nor Rust |
| Everybody reads the whole log, so blame the job's first close for whatever follows within a deadline | The log does not say who is in a communicator. Two teams that share only the job would be given each other's faults, and shrink the wrong server away |
| Each rank writes its first cause in the log | An entry for each rank, read by each: 16 million deliveries at 4,096 ranks, and a second round to take them back |
| Put it in a process's last words, beside its votes | It covers only exits, and changes shared memory, the liveness connections and the will |
| Fail the whole job when any communicator fails | It ends calls that would have succeeded, and still has the race between deadlines |
| **Each rank tells the deciders of its other communicators its excuse** | One message to at most nine members a communicator, only after a failure or a long wait. No entry, no timer, and no change to an outcome |

## How it works

An excuse is a failure or a wait (`first_cause.rs`). The close swaps it for the cause that names its giver (`diagnosis/excuses.rs`), so the deciders agree on it as they do on any cause.

- A failure excuses lateness, silence, an abandon and an exit. It counts once the caller has had the error, or once a subgroup that it has used has failed. The whole job's communicator
  counts only in the first way, since every exit fails it. It lapses at any join, and when a call succeeds over a deadline later.
- A wait excuses only lateness, for one call, and only if it took over half of the time. The name at the end of the wait travels in the progress probe's answers, one hop a question (`diagnosis/holdup.rs`).

`crates/engine/tests/job/meshes.rs` strikes at four places in a step, with callers that abandon, close, crash or do nothing, with and without a call of the whole job: 32 runs for each of five faults.
Every survivor names the struck rank or server in all 160. With real processes, all 7 survivors of the killed rank name it.

## What went wrong on the way

- I took a circle of waits to be found when a rank hears its own name. But the first answer leaves before its sender knows anything, and says "the network". Two ranks then echoed that for good, and a
  plain deadlock was put down to the network. An answer now lists the ranks that it has come through.
- I left silence out of what a failure excuses. A rank that exits after both its watchers have is silent, and was named.
- Answers first carried two more bytes even with nothing to say. That moved three seeds of the simulator across the 200 ms, both ways. They are now as they were unless they name someone.
- `Causes::is_in_doubt` and the messages' shortcut for orderly exits took "exited" to be about a member. A cause that is passed on need not be.

## What is left

- A rank that really dies within a deadline of a failure which it has not recovered from is hidden behind that failure. The first name is still a faulty rank's.
- A wait for a message is not followed, so in a pipeline a stage that waits for a paused one may be named as late. Failures are passed on there too.
- An excuse that is lost with its sender, or a close by a member that is no decider, gives the nearest cause.
- Each hop takes an eighth of the deadline, or 250 ms at most. A chain of more than about five hops can outlast a deadline of 2 s.
