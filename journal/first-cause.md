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

## A real job through every fault

`benchmarks/hsdp/run` trains a Llama of two layers with HSDP and tensor parallelism on 4 namespaces x 2 ranks x 2 NICs of 1 Gbit/s, with a timeout of 10 s. It plays the scheduler, and restarts
the job from a checkpoint when a torchrun fails. It checks every error, failure line, verdict and re-plan in the logs against what it struck: rank 7, server 3, or that server's second NIC.

| Fault | Weights | Names right | First exit | Restarts | Seconds lost |
|---|---|--:|--:|--:|--:|
| A NIC loses 0.5% | The same | 7 of 7 | | 0 | 1.5 |
| A NIC dies | The same | 7 of 7 | | 0 | 2.0 |
| A rank is killed | The same | 8 of 8 | 3.7 s | 1 | 54 |
| A host loses power | The same | 10 of 10 | 13.9 s | 1 | 61 |
| A rank pauses for 5 s | The same | No error | | 0 | 5.8 |
| A rank stops for good | The same | 8 of 8 | 14.2 s | 1 | 51 |

That is one run, at `a4aaff10`. Its eight ranks shared three cores with other tests, and steps took 1.1 to 2.1 s, so the seconds say little: most are the restart's imports. An earlier run of the three faults that
restart, on quieter cores, lost 35, 41 and 36 s, with the same weights and 27 of 27 names right. Its modes for Gloo and torchft have not been run.

In the simulator's campaign, whose jobs have several communicators and whose judge checks every name, seeds 1,000 to 4,999 gave no wrong name and no epoch with two causes.

## Waits for messages

At first only collectives were followed, and a pipeline's stage that waited for a paused one was named ([Z406](bugs/Z406-a-wait-for-a-message-is-not-followed.md)).

| Option | Why not |
|---|---|
| Excuse any rank that waits for a message, and name nobody | No healthy rank is named, but nor is the faulty one |
| Name the sender that is waited for | In a pipeline of three that is a healthy stage |
| Ask only for the oldest receive, in its communicator | PyTorch's sends wait too, and a stage waits for both neighbours at once. A silence cannot be judged without ranks outside the communicator |
| **The engine asks each peer that a transfer with a deadline has waited long for** | Two new messages, sent only after an eighth of the deadline or 250 ms. No other message changes its size |

`diagnosis/message_probe.rs` names a rank only on evidence, and otherwise gives `Cause::Waiting`, which names nobody:

- A peer that answers is late only after a quarter of the deadline, if it has not been waiting itself and no message between the two is on its way.
- A silent peer of another server is named only once a witness has answered: its neighbour, or a rank of a third server. Otherwise the asker may be the one that is cut off.
- A wait that comes back to its asker is a circle. All time in transfers is added up, so a stage that waits a hundred times for a slow one is excused, though no one wait was asked about.

`TimedOut` carries no cause, and programs match on it, so the cause of a timeout is an event and a line in the log. My first test took only errors, and found that when a server is lost every stage may time out, so that nothing named it.

`crates/engine/tests/job/pipelines.rs` strikes two pipelines of four stages in two layouts, at six places in a step, with the four kinds of caller: 48 runs for each of five faults. Every survivor names the struck rank or server in all 240.
The probe alone did not get there. The same runs showed that an exit was not passed on in a pipeline as I had believed ([Z1101](bugs/Z1101-a-stage-that-leaves-after-a-fault-is-blamed.md)).

## What went wrong on the way

- I took a circle of waits to be found when a rank hears its own name. But the first answer leaves before its sender knows anything, and says "the network". Two ranks then echoed that for good, and a
  plain deadlock was put down to the network. An answer now lists the ranks that it has come through.
- I left silence out of what a failure excuses. A rank that exits after both its watchers have is silent, and was named.
- Answers first carried two more bytes even with nothing to say. That moved three seeds of the simulator across the 200 ms, both ways. They are now as they were unless they name someone.
- `Causes::is_in_doubt` and the messages' shortcut for orderly exits took "exited" to be about a member. A cause that is passed on need not be.

## What is left

- A rank that really dies within a deadline of a failure which it has not recovered from is hidden behind that failure. The first name is still that of a rank which has failed, or nobody's.
- Short waits are added up only for messages. A rank that a slow neighbour delays a little in each of many collectives, by a whole deadline in all, is named as late.
- The engine cannot see whether a caller is blocked. A receive that was started with a deadline counts as a wait, as an asynchronous collective does, so its sender is named if it neither sends nor waits for anything.
- Once a member has left in good order with no fault, the communicator takes no more excuses, and its remaining transfers name whoever leaves.
- An excuse that is lost with its sender, or a close by a member that is no decider or cannot hear that sender, gives the nearest cause.
- Each hop takes an eighth of the deadline, or 250 ms at most. A chain of more than about five hops can outlast a deadline of 2 s.
