# One culprit among several jobs, by the operator's names

## The problem

Under torchft a host of two ranks has three jobs, and `status`, `drain` and `metrics` all answered `several jobs are running`. Each job numbers its own servers, so
one NIC had several names, and none was a host's. A rank that waited in another job, or in a receive, was called late, and the rank that it waited for was not named.

Nothing here was timed. Each option was judged by whom it names.

## Following waits

| Question | Chosen | Rejected |
|---|---|---|
| Which ranks share a caller? | Those of *different* jobs with one host and process id | Any in one process. Two ranks of one job there are threads, and one may wait for the other |
| When is a message's peer late? | Only if the rank that waits for it holds up a collective | After any wait of 250 ms. A healthy pipeline would be BLOCKED in every bubble |
| Which transfers are waits? | The oldest that has a deadline | All. A receive may be posted long before it is wanted |

Jobs are surveyed at one time, so that their waits can be compared. A job with no process on this machine is not seen, so a rank that waits in one is still called late.

## Which jobs

The jobs of the current directory were always preferred, and scripts rely on that, so it stays, and `--all` overrides it. `--json` keeps its one shape, and gives a list only with `--all`.

## How a job learns a port's name

The first version added the switch and port to each of the agent's verdicts. But hosts find most faults ten times sooner than gNMI does, and then the agent has no verdict, and nor
has it for a link that is to be drained. Listing healthy links in that packet would have broken its documented readers. So the agent answers a second socket, and ranks keep nothing:
they ask when an operator does, or when they log a verdict, and never on the engine's thread.

`python/tests/test_status.py` has both kinds of wait, with real processes.
