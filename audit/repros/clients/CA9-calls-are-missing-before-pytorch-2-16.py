#!/usr/bin/env python3
"""Calls that pytorch.md promises on every version, or that it does not list as unsupported.

The trigger is PyTorch 2.8 ($PYTHON_2_8) with Graywire. The control is the same PyTorch with Gloo.
"""

import os

if "PYTHON_2_8" not in os.environ:
    print("could not run: PYTHON_2_8 is not set")
    raise SystemExit(2)
os.environ["PYTHON"] = os.environ["PYTHON_2_8"]

from rig import CONTROL, brief, dist, need, run, torch, verdict


def main(rank):
    world, functional, failures = dist.group.WORLD, torch.ops._c10d_functional, {}

    def gather_out():
        out = functional.all_gather_into_tensor_out(
            torch.ones(1), 2, world.group_name, out=torch.zeros(2)
        )
        assert functional.wait_tensor(out).tolist() == [1, 1]

    def loss(tensor):
        dist.all_reduce(count := torch.ones_like(tensor))
        return (tensor / count).sum()

    calls = {
        "monitored_barrier": dist.monitored_barrier,
        "all_gather_into_tensor_out": gather_out,
        "all_reduce under torch.func.grad": lambda: torch.func.grad(loss)(torch.ones(1)),
        "allreduce(tensors=)": lambda: world.allreduce(tensors=[torch.ones(1)]).wait(),
    }
    for name, call in calls.items():
        try:
            call()
        except Exception as error:
            failures[name] = brief(error)[:90]
    return failures


results = need(run(main, 2, "gloo" if CONTROL else "graywire"))
verdict(any(results), f"these raised: {results[0]}")
