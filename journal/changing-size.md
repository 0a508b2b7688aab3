# Jobs that change their size, and jobs that fail apart

## `--nnodes MIN:MAX`

Three hosts with no spare lost one, waited ten minutes and exited. A checkpoint in memory loads onto any number of ranks, so only the launchers stood in the way.
A new job now takes as many fit hosts as there are, and a host that comes ends the job for a larger one. `train`'s snapshots fit one size, so a run under it keeps its first.

The hard part is the quorum. With `2:4`, two pairs that cannot hear each other must not both run a job and write to one folder.

| Option | Outcome |
|---|---|
| `MIN` launchers | Not built. Both halves go on. torchrun can do this only because one store decides, and the job ends with that store |
| Most of the last job's hosts | Not built. Launchers keep nothing on disk, so two that start again behind a cut would take themselves for a new run |
| Most of `MAX`, or half with the endpoint's host | Not built. Hosts may name different endpoints, and a Service's name may at first lead each pod to itself |
| **Most of `MAX`, or half if the launcher with `--node-rank 0` leads** | Chosen. Any other quorum has that launcher or one of its followers. `60:64` needs no flag |

So `2:8` never runs on fewer than four hosts, and says so as it starts.

In virtual time, 3 hosts became 2 within 5 s of a cut, a pause, a kill or a loss of power, and then 4. In 200 seeds of ten faults each, on 4 to 6 launchers that were often cut in halves, the ranks that could run were always of one job. With a second launcher allowed to break ties, the test of two halves failed.

The outside check then found that a host which came back from a cut held the run up for 30 s. It had missed the plan that killed its ranks, and asked them to end, though they were stopped. Stopped ranks are now killed at once.

Left: hosts that return one by one each cost a restart, and growth does not wait for the next save.

## `dist._reconfigure`

C++ reads a backend's rank and size from fields that Python cannot change. So a group that is made with `enable_reconfigure` is a whole process group, as before PyTorch 2.16, and has no buckets.
Each membership is a new job, as each of torchft's quorums is. A shrink would be quicker, but cannot reorder ranks or admit strangers. The handles are part of the meeting's name, so processes that were given different lists never meet.

## Separate jobs

A dead inference engine stopped the trainer's own group, where Gloo goes on. That cannot be dropped by default. After the error, a trainer's rank that goes on and one that repeats its whole step make the same call next, and its peers, which were never in the side group, would sum the repeat with their next step.
So it takes one declaration. That is a context manager, and not an option of the backend's, since frameworks make their side groups in their own code.
Such a job's start now shares no error either. A quorum of torchft's that failed to connect used to fail the process's other jobs.
