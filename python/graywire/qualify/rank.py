"""One rank of the qualifying job: all-reduces under PyTorch, each sum of which is checked.

It prints `step NUMBER END SPAN`, in seconds, until a file called `stop` appears in rank 0's folder.
"""

import argparse
import itertools
import sys
import time
from pathlib import Path

import torch
import torch.distributed as dist

#: Terms are below this, so that the sum of 2,048 ranks' fits in 32 bits.
MODULUS = 1021


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folder", type=Path, required=True)
    parser.add_argument("--bytes", required=True, help="the sizes, which are taken in turn")
    for name in ("--rank", "--size", "--gpu"):
        parser.add_argument(name, type=int, required=True)
    parser.add_argument("--backend", default="nccl", help="any other runs on the processor")
    args = parser.parse_args()
    device = torch.device("cuda", args.gpu) if args.backend == "nccl" else torch.device("cpu")
    if device.type == "cuda":
        torch.cuda.set_device(device)
    dist.init_process_group(args.backend, rank=args.rank, world_size=args.size)
    counts = [int(it) // 4 for it in args.bytes.split(",")]
    indices = torch.arange(max(counts), dtype=torch.int32, device=device) % MODULUS
    for step, count in enumerate(itertools.cycle(counts)):
        terms = (indices[:count] + step % MODULUS) % MODULUS
        numbers = terms * (args.rank + 1)
        # The first element is the ranks' vote to stop. To read one waits for the GPU.
        numbers[0] = int(args.rank == 0 and (args.folder / "stop").exists())
        numbers[0].item()
        began = time.perf_counter()
        dist.all_reduce(numbers)
        votes = numbers[0].item()
        span = time.perf_counter() - began
        expected = terms[1:] * (args.size * (args.size + 1) // 2)
        if votes not in (0, 1) or not torch.equal(numbers[1:], expected):
            print(f"WRONG: the sums of step {step}", flush=True)
            return 1
        print(f"step {step} {time.time():.6f} {span:.6f}", flush=True)
        if votes:
            break
    dist.destroy_process_group()
    print("every sum was right", flush=True)
    return 0


if __name__ == "__main__":
    sys.exit(main())
