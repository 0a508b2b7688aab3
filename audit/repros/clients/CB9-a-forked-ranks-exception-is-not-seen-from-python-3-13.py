#!/usr/bin/env python3
"""A rank that multiprocessing has forked raises with a call open, which the other has not made. It must end at once.

It shows with $PYTHON of 3.13. --control raises in the main process.
"""

from rig import CONTROL, cannot_run, launch, verdict

PROGRAM = f"""
import multiprocessing, time, torch, torch.distributed as dist, graywire, graywire.torch

def main():
    dist.init_process_group("graywire")
    dist.barrier()
    if dist.get_rank() == 0:
        dist.all_reduce(torch.ones(1), async_op=True)
        print("RAISING", flush=True)
        raise OSError("a bad batch")
    dist.recv(torch.ones(1), 0)

main() if {CONTROL} else multiprocessing.get_context("fork").Process(target=main).start()
"""
status, output = launch(PROGRAM, limit=20)[0]
if "RAISING" not in output:
    cannot_run(output)
verdict(status == "hung", f"rank 0's exit: {status}")
