# Covering a call in `torch.cuda.synchronize()`

Under NCCL an asynchronous call is a kernel, so code may synchronize the device in place of `wait()`. Graywire's call is on no stream, and such code read unreduced values ([GP2](bugs/GP2-synchronize-does-not-cover-a-call.md)).

| Option | For | Against |
|---|---|---|
| A gate: `cuStreamWaitValue32` on a stream of Graywire's, which the host opens once it has copied the result | Every library's `cudaDeviceSynchronize` covers the call | The copy is issued after the gate. It can wait behind the gate in a shared hardware queue, or behind an allocation or a kernel's first load that waits for the whole device. Only the deadline would end that |
| The whole call on the device in advance: copy out, gate, copy back | Opening the gate needs only a write to host memory | The copy back must be a kernel that looks at the outcome. With one hardware queue, as Megatron asks for, all later work waits behind the gate, and an `irecv` blocks the `isend` that its peer needs. Sums on the GPU launch their kernels after the gate |
| Make asynchronous calls block | Nothing to get wrong | DDP loses all overlap, and calls in two groups must come in one order |
| **The host waits, inside PyTorch's `synchronize`** | Nothing waits on the device, so nothing can deadlock there. It can raise | Another library's `cudaDeviceSynchronize` does not cover the call |

Neither gate can tell the program that a call has failed: the device would move on, and the program would read its input as a result. NCCL's answer is to end the process.
So a gate would need the host's part as well. The design was chosen with no GPU at hand, and `designs/stream-gate.py` later measured the first option's deadlocks on an H200.
With one hardware queue the copy waited behind the gate in all five cases, until the trial opened it after 3 s. With eight it did so for a strided result, and while the program emptied PyTorch's cache.

On that GPU, with PyTorch 2.11 and `9fe4f9d0`:

| Tests | Result |
|---|---|
| The kernel's | 17 passed |
| `test_cuda*.py`, with those of `synchronize` and both of `train` | 24 passed. The three cases of [Z3202](bugs/README.md) failed, as before |
| `test_arena.py`, `test_cuda.py` and `test_cuda_synchronize.py`, with sums on the GPU | 23 passed, 2 were skipped and one failed ([GP6](bugs/GP6-sums-on-the-gpu-spoil-a-capture.md)) |

The rest of `scripts/test-gpu` was not run.

The wrapper is on `torch._C._cuda_synchronize` and `_accelerator_synchronizeDevice`, since a program may have imported `synchronize` by name before the backend was loaded.

## What it waits for

- **Callbacks, and the calls that they make.** NCCL runs a callback at once and puts its kernels on a stream, so `future.then(divide)` is covered there. PowerSGD synchronizes inside a callback, which therefore waits only for calls.
- **A send, only until it has been copied.** The program may then reuse the tensor, and need not wait for the peer.
- **A receive, until its message has come.** One that is posted ahead holds `synchronize` up, as under NCCL. To leave receives out would be the same wrong answer again.

## When it raises

Always raising would break a handler that synchronizes before it recovers. Never raising would give the wrong answer after every failure. So it raises unless the program knows.
The first idea was to ask the communicator whether it has a failure. That is wrong, since a future's thread sets it though the program may never look at the future.
DDP raises a future's error from C++, where the backend cannot see it, so an exception that is being handled counts if it has the error's words. After that handler, and before `recover`, the first `synchronize` does raise again.

## The copy back

A copy into the caller's tensor cannot be called off, so a deadline on the copy itself would let a failed call write its tensor later. Instead an event goes down the same stream first, and the deadline is on that.

## What went wrong

The call was at first noted after the stream had run it. Under a profiler that used up the watch on the caller's frame, and the test of interruptions saw a late write in 4 runs of 12. `d8cd88f5` notes it inside the guard.
