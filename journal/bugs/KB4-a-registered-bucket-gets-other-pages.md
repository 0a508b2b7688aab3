# KB4: A fork or a failed call gives a bucket other pages than a device has registered

**State:** partly mended.

**Found by.** Reading, when buckets were designed.

**How it showed.** It has not been seen on a device. A pipe that holds a bucket's page shows the old contents after a failed call, as a device would.

**Cause.** A detach replaces the pages behind the bucket's address, and nothing tells that a page is pinned.

**Fix.** A bucket is ordinary memory wherever CUDA's or ROCm's device file exists, unless `CUDA_VISIBLE_DEVICES` is empty. To ask whether CUDA has been initialised would miss a program that first uses it in a hook, after DDP has made its buckets.

Memory that a program registers by hand with a NIC or with `io_uring` is still not covered. [A withheld vote](../one-owner.md) might spare a failed call its detach, but not a fork.

**An attempt.** A bucket would be safe if its pins could be seen, or if the kernel refused them. [A trial](../designs/pinned-buckets.py) registered three kinds of shared memory with `io_uring`, as root on Linux 7.3.

| Memory | The kernel pins it | A copy-on-write view, which a detach needs |
|---|---|---|
| `memfd`, as today | Yes. Neither `smaps` nor `pagemap` showed that, and `VmPin` did not rise | Yes |
| `memfd_secret` | No | Refused |
| A file on disk | No | Yes, but that can be pinned, and its pages are replaced when the bucket is attached again |

The file would also write every gradient back to the disk. So only ordinary memory is safe, and to make that the default would cost every DDP a copy for the sake of programs that register DDP's own buckets.

**Test.** `a_visible_gpu_or_strict_overcommit_is_noticed` in `crates/shm`, on stand-ins for the device files. No GPU was used. The open part is expected to fail in `python/tests/test_detached_buckets.py`.

**Cost.** Sums of CPU tensors are staged on a machine that has a GPU.
