# A late rank's stack

An error named the rank that had not made a call, but nothing said where its program was. That rank's engine learns of the failure at once, though its program may never call again.

| Option | |
|---|---|
| `faulthandler`, by a signal | Not built. It needs no lock, but takes a signal from the program, and reads other threads' frames while they run |
| A Python thread that waits for the news | Not built. Every process would have one more thread, which `train` and forks must allow for |
| **A native thread that is started at the failure, and takes the interpreter's lock** | Chosen. A healthy rank pays one comparison for each event |

A loader that slept for an hour was shown as `read_batch < step < <module>`, 2 ms before the first error on another rank.

Left: a rank that hangs with the lock says nothing, nor does one that only a message waits for. `status` does not show the stack before the deadline.
Groups are still logged by number, the profiler's spans have no sizes, and a timeout writes no flight record of PyTorch's.
