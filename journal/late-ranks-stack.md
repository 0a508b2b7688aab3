# A late rank's stack

An error named the rank that had not made a call, but nothing said where its program was. That rank's engine learns of the failure at once, though its program may never call again.

| Option | |
|---|---|
| `faulthandler`, by a signal | Not built. It needs no lock, but takes a signal from the program, and reads other threads' frames while they run |
| A Python thread that waits for the news | Not built. Every process would have one more thread, which `train` and forks must allow for |
| **A native thread that is started at the failure, and takes the interpreter's lock** | Chosen. A healthy rank pays one comparison for each event |

A loader that slept for an hour was shown as `read_batch < step < <module>`, 2 ms before the first error on another rank.

Left: a rank that hangs with the lock says nothing, nor does one that only a message waits for. `status` does not show the stack before the deadline.

## Names, shapes and PyTorch's record

A group's `group_desc` is added to its log lines, and its number stays for those who parse them. The profiler's spans have the shapes and types of a call's results.

PyTorch writes its flight record from a backend's abort hooks, which a backend in Python does not have. A native thread could write it at the failure, but the error may end the process first. So it is written as the error is raised, and by the late rank's thread.
NCCL writes one by default, under the home directory. Here the variable must be set, since a job that recovers would otherwise write there at every fault.

## Spares, restarts and the last snapshot

`status` asks only ranks. The leading launcher puts the count of spares in its plan, each launcher copies that into the lease that it shares with its ranks, and a rank reads it when it is asked. So the launchers have no new port, and nothing is shown between two jobs.
