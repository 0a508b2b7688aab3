"""What differs between two starts makes another trial only if the state depends on it."""

import argparse
import os
import pickle
import random
import secrets
import signal
import subprocess
import sys
import time
from functools import partial

import numpy as np
import pytest
import torch
import torch.distributed as dist
from conftest import PATIENCE_S
from plain_loop import Trial
from test_snapshot_calls import STEPS, attempt  # noqa: F401
from test_train_internals import fitting, layers
from torch.nn.parallel import DistributedDataParallel
from training import init

from graywire import GraywireError
from graywire.torch import Run, train
from graywire.torch._train import records

# ruff: noqa: F811


def fit(memory, dies_at=-1, **changes):
    """Gives the first step that it has run."""
    usual = dict(warmup=2, milestones=[3], frozen=1, schedule="flat", log="", done=0, hidden=0)
    options, seen = argparse.Namespace(**usual | changes), []

    def rate(n, length):
        return min(1, n / length)

    def report(n, since):
        speed = n - since
        with open(os.path.join(memory, "log" + options.log), "a") as file:
            file.write(f"{speed}\n")

    def build():
        total = torch.zeros(1)

        def step(n):
            seen.append(n), report(n, options.done)
            if n == dies_at:
                dist.barrier()
                raise KeyboardInterrupt
            gain = rate(n, options.warmup) + (n in options.milestones)
            if n >= options.frozen and (n > 3 or options.schedule == "flat"):
                total.add_(gain + (n == 1) * getattr(options, "neddih"[::-1]))

        return Run(step, {"total": total}, lambda: options.done, ignore=[seen])

    try:
        train(build, STEPS, every=2, memory=memory)
    except KeyboardInterrupt:
        return None
    return seen[0]


OTHERS = [{"warmup": 4}, {"milestones": [3, 4]}, {"frozen": 3}, {"schedule": "late"}]
HIDDEN = pytest.mark.xfail(strict=True, reason="J1: no source names this value")


@pytest.mark.parametrize(
    "changes", [*OTHERS, pytest.param({"hidden": 1}, marks=HIDDEN, id="known_issue")], ids=str
)
def test_j1_a_killed_trial_is_not_resumed_with_another_setting(attempt, tmp_path, changes):
    attempt(lambda: fit(tmp_path, dies_at=7))
    assert attempt(lambda: fit(tmp_path, **changes)) == 0


def test_j1_nor_with_another_chosen_seed(attempt, tmp_path):
    def seeded(seed, **options):
        random.seed(seed), torch.manual_seed(random.randint(0, 9999))
        return fit(tmp_path, **options)

    attempt(partial(seeded, 1, dies_at=7))
    assert attempt(partial(seeded, 2)) == 0


def test_j1_nor_with_another_seed_of_numpys(attempt, tmp_path):
    def seeded(trial, **options):
        np.random.seed(trial["seed"])
        return fit(tmp_path, **options)

    attempt(partial(seeded, {"seed": 1}, dies_at=7))
    assert attempt(partial(seeded, {"seed": 2})) == 0


def test_j1_all_raise_if_a_replacement_has_come_to_another_trial(job, tmp_path):
    def main(warmup):
        def build():
            def step(n):
                if (n, warmup, dist.get_rank()) == (7, 2, 1):
                    os.kill(os.getpid(), signal.SIGKILL)
                total.add_(min(1, n / warmup))

            return Run(step, {"total": (total := torch.zeros(1))})

        init()
        with pytest.raises(GraywireError, match="rank 1 has another `warmup`"):
            train(build, STEPS, every=2, memory=tmp_path)

    job.start(partial(main, 2))
    job.await_death(1)
    job.start(partial(main, 4), 1)
    job.results()


def test_it_is_resumed_with_another_log_and_another_checkpoint(attempt, tmp_path):
    attempt(lambda: fit(tmp_path, dies_at=7))
    assert attempt(lambda: fit(tmp_path, log="second", done=4)) == 6


def test_tb3_a_namespace_tells_a_trial_from_one_that_has_returned(attempt, tmp_path):
    assert [attempt(partial(fit, tmp_path, hidden=it)) for it in (1, 2, 2)] == [0, 0, 8]


def test_tb20_so_does_a_librarys_function(attempt, tmp_path):
    def script(kind):
        return fit(tmp_path, kind=kind)

    assert [attempt(partial(script, it)) for it in (torch.sin, torch.cos, torch.cos)] == [0, 0, 8]


#: Each start is a new interpreter, with other hashes and other names of FSDP2's.
PROGRAM = """
import os, torch, torch.distributed as dist, graywire.torch
from torch.distributed.fsdp import fully_shard
from transformers import GenerationConfig, LlamaConfig
dist.init_process_group("graywire", store=dist.HashStore(), rank=0, world_size=1)
mesh = dist.device_mesh.init_device_mesh("cpu", (1,))

class Layer(torch.nn.Linear):
    get_extra_state, set_extra_state = lambda self: 0, lambda self, state: None

def build():
    model = fully_shard(Layer(2, 2), mesh=mesh)
    model.generation_config = GenerationConfig.from_model_config(LlamaConfig())
    step = lambda n: print(n, end="", flush=True) or (n == 7 and os._exit(0))
    return graywire.torch.Run(step, {"model": model})

graywire.torch.train(build, 9, every=2, memory="memory")
"""


def test_tb17_tb18_a_new_interpreter_resumes(tmp_path):
    pytest.importorskip("transformers")
    options = dict(cwd=tmp_path, env=os.environ | {"GRAYWIRE_RUN": "a"}, timeout=PATIENCE_S)
    starts = [subprocess.check_output([sys.executable, "-c", PROGRAM], **options) for _ in range(2)]
    assert starts == [b"01234567", b"67"]


def test_a_later_calls_record_of_version_1_is_left_for_that_call():
    fields = 1, "call 2 of train()", 8, 0, 12, [[]], [[]], None
    record = records.decode(np.frombuffer(pickle.dumps(fields), np.uint8))
    assert not record.is_first and record.script == "call 2 of train()"


def test_q5_a_drawn_seed_and_a_drawn_name_do_not(attempt, tmp_path):
    def sow(number):
        random.seed(number), torch.manual_seed(number)

    def script():
        sow(number=random.randint(1, 10**9))
        log = secrets.token_hex(4)
        return fit(tmp_path, log=log)

    assert [attempt(script) for _ in range(2)] == [0, 8]


def test_tc3_a_doubted_step_that_writes_a_file_runs_once(tmp_path):
    def script(_):
        model = DistributedDataParallel(layers(), gradient_as_bucket_view=True)
        return fitting(model, lambda n: torch.randn(4, 8) * (time.time() > 0))

    Trial(tmp_path, script).check_calm()


def test_bu6_a_clock_that_is_only_logged_raises_no_doubt(tmp_path):
    def script(_):
        def step(n):
            began = time.perf_counter()
            total.add_(1)
            if (taken := time.perf_counter() - began) > 0:
                print(round(taken, 3)), times.append(taken)

        return Run(step, {"total": (total := torch.zeros(1))}, ignore=[times := []])

    Trial(tmp_path, script).check_calm()
