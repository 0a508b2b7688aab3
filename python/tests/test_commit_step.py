"""The vote before the optimizer runs. There is no GPU, so its stream and NCCL's backend are fakes."""

import os
import signal
import time
from types import SimpleNamespace

import torch
import torch.distributed as dist
from test_examples import EXAMPLES, output_of, weights_in
from torch._C._distributed_c10d import ErrorType

import graywire.torch
from graywire.torch import commit_step


class Gpu:
    """A stream that is done at the time `done_at`, and a process group whose state is `error`."""

    done_at, error = 0.0, ErrorType.SUCCESS
    _device_types = (torch.device("cuda"),)

    def __init__(self):
        event = SimpleNamespace(query=lambda: time.monotonic() >= self.done_at)
        torch.cuda.is_initialized = lambda: True
        torch.cuda.current_stream = lambda: SimpleNamespace(record_event=lambda: event)
        dist.distributed_c10d._world.pg_map[self] = None

    def _get_backend(self, device):
        return SimpleNamespace(get_error=lambda: self.error, name=lambda: "nccl")


def test_one_ranks_trouble_of_any_kind_is_every_ranks_answer(job):
    def main():
        comm, gpu, answers = graywire.init(), Gpu(), []
        hour, aborted = time.monotonic() + 3600, ErrorType.COMM_ERROR
        for step, (options, done_at, error) in enumerate(
            [
                ({}, time.monotonic() + 0.3, ErrorType.SUCCESS),
                ({"ok": False}, hour, ErrorType.SUCCESS),
                ({"timeout": 0.1}, hour, ErrorType.SUCCESS),
                ({}, hour, aborted),
                ({}, 0, aborted),
                ({}, 0, ErrorType.SUCCESS),
            ]
        ):
            if comm.rank == 2:
                gpu.done_at, gpu.error = done_at, error
            answers.append(commit_step(comm, step, **(options if comm.rank == 2 else {})))
            assert not answers[-1] or time.monotonic() >= done_at or comm.rank != 2
        return answers

    assert job.run(main) == [[True, False, False, False, False, True]] * 4


def test_a_rank_in_doubt_says_no(job):
    def refuse():
        raise RuntimeError("this backend does not support getError")

    def main():
        comm, gpu, answers = graywire.init(), Gpu(), []
        sound = gpu._get_backend(None)
        failed = SimpleNamespace(get_error=lambda: ErrorType.TIMEOUT, name=sound.name)
        for backend in (
            SimpleNamespace(name=sound.name),
            SimpleNamespace(name=sound.name, get_error=refuse),
            SimpleNamespace(**vars(sound), wrapped_pg=failed),
            SimpleNamespace(name=sound.name, get_error=refuse, wrapped_pg=sound),
            SimpleNamespace(name=lambda: "gloo", get_error=refuse),
        ):
            gpu._get_backend = lambda _, it=backend: it if comm.rank == 2 else sound
            answers.append(commit_step(comm, len(answers)))

        def abort():
            return comm.rank != 2 or dist.distributed_c10d._world.pg_map.pop(gpu) is None

        torch.cuda.current_stream().record_event().query = abort
        return [*answers, commit_step(comm, len(answers))]

    assert job.run(main) == [[False, False, False, True, True, False]] * 4


def test_a_dead_rank_says_no_to_every_later_step(job):
    def main():
        comm = graywire.init()
        if comm.rank == 3:
            os.kill(os.getpid(), signal.SIGKILL)
        return [commit_step(comm, step) for step in range(3)]

    job.variables |= {"GRAYWIRE_DEADLINE": "3", "GRAYWIRE_JOIN_TIMEOUT": "600"}
    job.start(main)
    assert job.results(0, 1, 2) == [[False] * 3] * 3


def test_a_rank_that_dies_says_no(job):
    def main():
        comm = graywire.init()
        first = commit_step(comm, 0)
        if comm.rank == 3:
            os.kill(os.getpid(), signal.SIGKILL)
        return first, commit_step(comm, 1)

    job.variables["GRAYWIRE_DEADLINE"] = "20"
    job.start(main)
    assert job.results(0, 1, 2) == [(True, False)] * 3


def test_ranks_at_different_steps_all_get_no(job):
    def main():
        comm = graywire.init()
        return commit_step(comm, 7 + comm.rank // 3), commit_step(comm, 8)

    assert job.run(main) == [(False, True)] * 4


def test_in_the_example_a_failed_step_changes_no_ranks_weights():
    def run(*options):
        torchrun = ["-m", "torch.distributed.run", "--standalone", "--nproc-per-node=2"]
        return output_of(*torchrun, EXAMPLES / "nccl_commit.py", "--backend=gloo", *options)

    failed = run("--fail-at=3")
    assert failed.count("stops before step 3") == 2
    assert weights_in(failed, ranks=2) == weights_in(run("--steps=3"), ranks=2)
