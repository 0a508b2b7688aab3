"""`graywire.torch.train` beside subgroups, messages and PyTorch's debugging."""

import numpy as np
import torch
import torch.distributed as dist
from test_train import script
from training import Drill, assert_same_bits, init

import graywire.torch
from graywire.torch import Run, train

FAULTS = [(0, "backward", 5, "rank"), (1, "forward", 7, "fail"), (2, "update", 9, "host")]


def test_pytorchs_most_detailed_debugging_changes_nothing(tmp_path):
    dist.set_debug_level(dist.DebugLevel.DETAIL)
    try:
        assert_same_bits(Drill(tmp_path, {"": (script, FAULTS)}).run()[""])
    finally:
        dist.set_debug_level(dist.DebugLevel.OFF)


def test_a_rank_that_is_in_no_subgroup_recovers_with_those_that_are(tmp_path):
    drill = Drill(tmp_path, {"": (script, FAULTS)}, prepare=lambda: dist.new_group([1, 2]) and None)
    assert_same_bits(drill.run()[""])


def test_steps_that_pass_messages_outlive_a_receive_that_times_out(job, tmp_path):
    """The other rank's message of the failed step must not be taken for that of the replay."""
    job.size = 2

    def main():
        rank, pair = init(), dist.new_group([0, 1])

        def build():
            total = torch.full((1,), 1.0 + rank)

            def step(n):
                if (rank, n) == (1, 5) and not (tmp_path / "late").exists():
                    (tmp_path / "late").touch()
                    hasty = graywire.torch.communicator(pair).start.within(0.2)
                    hasty.receive(np.zeros(1), 0, tag=7).wait()
                dist.send(total + n, 1 - rank)
                dist.recv(total, 1 - rank)

            return Run(step, {"total": total})

        return train(build, 9, every=2).state["total"].item()

    assert job.run(main) == [38, 37] and (tmp_path / "late").exists()
