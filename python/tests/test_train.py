"""`graywire.torch.train` through faults, under DDP, FSDP2 and HSDP."""

import contextlib
import functools
import gc
import importlib
import sys
import time
from datetime import timedelta
from types import SimpleNamespace

import numpy as np
import pytest
import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from training import Drill, assert_refused, assert_same_bits, bits, init

import graywire.torch
from graywire.torch import Run, train

FAULTS = {
    "a rank in each part of a step": [
        (0, "forward", 5, "rank"), (3, "backward", 7, "rank"), (4, "update", 9, "rank"),
    ],
    "a host in each part of a step": [
        (0, "forward", 5, "host"), (3, "backward", 7, "host"), (4, "update", 9, "host"),
    ],
    "hosts in the first step, in validation and in the last": [
        (0, "backward", 0, "host"), (2, "validation", 5, "host"), (0, "update", 11, "host"),
    ],
    "hosts in a snapshot, before its commit, and in the replay": [
        (2, "save", 8, "host"), (4, "save", 9, "host"), (0, "forward", 4, "host"),
    ],
    "a host and the one with its copies": [(2, "update", 9, "hosts")],
}  # fmt: skip


class Loader:
    """A stream, and no function of the step."""

    def __init__(self, trip):
        self.generator, self.drawn = torch.Generator().manual_seed(dist.get_rank()), 0
        self.trip = trip

    def __next__(self):
        self.drawn += 1
        return torch.randn(4, 8, generator=self.generator)

    def state_dict(self):
        self.trip("save", self.drawn)
        return {"generator": self.generator.get_state(), "drawn": self.drawn}

    def load_state_dict(self, state):
        self.generator.set_state(state["generator"])
        self.drawn = state["drawn"]


def script(trip, mesh=False):
    def build():
        first, second = nn.Linear(8, 13), nn.Sequential(nn.BatchNorm1d(13), nn.Linear(13, 1))
        model = nn.Sequential(first, between := nn.Dropout(0.1), second)
        if mesh:
            for module in first, second, model:
                fully_shard(module, mesh=mesh)
        else:
            model = nn.parallel.DistributedDataParallel(model)
        optimizer = torch.optim.AdamW(model.parameters())
        loader, notes = Loader(trip), {"n": 0, "scale": 1.0}
        torch.manual_seed(dist.get_rank())

        def between_layers(_module, _inputs, output):
            trip("forward", notes["n"])
            if output.requires_grad:
                output.register_hook(lambda _: trip("backward", notes["n"]))

        def step(n):
            notes["n"] = n
            (model(next(loader)).square().mean() * notes["scale"]).backward()
            nn.utils.clip_grad_norm_(model.parameters(), 1.0)
            with torch.no_grad():
                # A kill between this and the rest of the update leaves torn weights.
                first.weight.mul_(0.999)
            trip("update", n)
            optimizer.step()
            optimizer.zero_grad()
            if n % 2:
                with torch.no_grad():
                    score = model.eval()(torch.ones(2, 8)).sum()
                model.train()
                trip("validation", n)
                dist.all_reduce(score)
                notes["scale"] = 1 + score.abs().item()

        between.register_forward_hook(between_layers)
        return Run(step, dict(model=model, optimizer=optimizer, loader=loader, notes=notes))

    return build


MESHES = {
    "ddp": lambda: False,
    "fsdp2": lambda: init_device_mesh("cpu", (6,)),
    "hsdp": lambda: init_device_mesh("cpu", (3, 2), mesh_dim_names=("replica", "shard")),
}


@pytest.mark.parametrize("layout", MESHES)
def test_lost_ranks_and_hosts_change_no_bit(tmp_path, layout):
    scripts = {name: (script, faults) for name, faults in FAULTS.items()}
    for ends in Drill(tmp_path, scripts, size=6, prepare=MESHES[layout]).run().values():
        assert_same_bits(ends)


@pytest.mark.parametrize("replicas", [1, 2, 4])
def test_each_piece_has_two_copies_however_many_replicas_have_it(tmp_path, replicas):
    megabytes = 12

    def script(trip):
        def build():
            torch.manual_seed(dist.get_rank() % (4 // replicas))
            model = nn.Linear(1024, 256 * megabytes, bias=False)

            def step(n):
                trip("step", n)
                model.weight.data.mul_(1.01)
                dist.barrier()
                if n == 10 and (files := list(tmp_path.glob("memory*/*/*/*-*"))):
                    sizes = [it.stat().st_size for it in files]
                    (tmp_path / "held").write_text(str(round(sum(sizes) / 2**20)))
                dist.barrier()

            return Run(step, {"model": model})

        return build

    assert_same_bits(Drill(tmp_path, {"": (script, [(0, "step", 7, "host")])}).run()[""])
    assert (tmp_path / "held").read_text() == str(2 * megabytes * 4 // replicas)


def test_gradients_that_fsdp2_has_yet_to_reduce_are_refused(tmp_path):
    def accumulating(_, mesh):
        def build():
            model = fully_shard(nn.Linear(4, 4), mesh=mesh)

            def step(n):
                model.set_requires_gradient_sync(n < 5)
                model(torch.ones(4)).sum().backward()
                model.set_requires_gradient_sync(True)

            return Run(step, {"model": model})

        return build

    drill = Drill(tmp_path, {"": (accumulating, [])}, prepare=lambda: init_device_mesh("cpu", (4,)))
    assert_refused(drill.run()[""], "unreduced gradients")


def test_a_model_that_is_made_outside_build_is_refused(tmp_path):
    def outside(_):
        model = nn.Linear(1, 1)
        return lambda: Run(lambda n: model.bias.data.add_(1), {"model": model})

    ends = Drill(tmp_path, {"": (outside, [])}).run()[""]
    assert_refused(ends, "`model.bias` has changed, and outlives `build`")


def counting(folder, trip=lambda *_: None):
    """Each rank writes down what it does, and its state is the sum of all steps' numbers."""

    def note(what):
        with open(f"{folder}/did{dist.get_rank()}", "a") as file:
            file.write(f"{what} ")

    def build():
        total = torch.zeros(1)

        def step(n):
            trip("step", n)
            dist.all_reduce(part := torch.tensor([n]))
            total.add_(part)
            trip("end", n)
            note(n)

        return Run(step, {"total": total}, start=lambda: note("start") or 0, latest=lambda: 0)

    return build


def test_a_recovery_reads_no_checkpoint_and_goes_back_no_further_than_the_last_snapshot(tmp_path):
    faults = [(2, "step", 7, "host"), (0, "end", 11, "rank")]
    Drill(tmp_path, {"": (lambda trip: counting(tmp_path, trip), faults)}).run()
    done = (tmp_path / "did0").read_text().split("start")[1]
    # The rank that died in the last step still does all of that step (X9312).
    assert done == " 0 1 2 3 4 5 6 4 5 6 7 8 9 10 8 9 10 11 "


def test_without_the_comparison_a_step_need_not_be_deterministic(tmp_path):
    def noisy(trip):
        def build():
            notes = {"count": 0}

            def step(n):
                trip("step", n)
                dist.barrier()
                notes.update(count=notes["count"] + 1, noise=time.time())

            return Run(step, {"notes": notes})

        return build

    trained, _ = Drill(tmp_path, {"": (noisy, [(0, "step", 7, "host")])}, compare=False).run()[""]
    assert [it["notes"]["count"] for it in trained] == [12] * 4


def test_by_default_snapshots_take_a_fortieth_of_the_time(job, monkeypatch):
    """By this clock a step takes 1 s, and saving 0.1 s, which happens twice for each snapshot."""
    clock, saves = [0.0], []
    monkeypatch.setattr(
        "graywire.torch._train.loop.time", SimpleNamespace(monotonic=lambda: clock[0])
    )

    class Timed(dict):
        def state_dict(self):
            clock[0] += 0.1001
            saves.append(self.get("steps", 0))
            return dict(self)

        load_state_dict = dict.update

    def build():
        def step(n):
            clock[0] += 1
            timed["steps"] = n + 1

        return Run(step, {"timed": (timed := Timed())}, ignore=[clock, saves])

    def main():
        init()
        train(build, 50)
        return saves[-5:]

    first, *others = job.run(main)
    assert others == [first] * 3 and [it - first[0] for it in first[:4]] == [0, 1, 9, 10]


def test_a_call_with_no_function_is_told_what_to_pass():
    with pytest.raises(TypeError, match="a function that returns a Run"):
        train(Run(print, {}), 3)


def test_a_scripts_own_error_is_raised_and_not_retried(job, tmp_path):
    def main():
        init()
        with pytest.raises(ValueError, match="every"):
            train(counting(tmp_path), 9, every=0)
        with pytest.raises(ZeroDivisionError):
            train(counting(tmp_path, lambda _, n: 1 / (n - 1)), 9, memory=tmp_path)

    job.run(main)
    assert (tmp_path / "did0").read_text() == "start 0 "


def test_a_message_that_is_late_fails_the_step_and_not_the_job(job, tmp_path):
    job.size = 2

    def main():
        rank, pair = init(), dist.new_group([0, 1])

        def trip(place, n):
            if (rank, place, n) == (1, "step", 5) and not (tmp_path / "late").exists():
                (tmp_path / "late").touch()
                graywire.torch.communicator(pair).start.within(0.2).receive(np.zeros(1), 0).wait()

        return train(counting(tmp_path, trip), 9).state["total"].item()

    assert job.run(main) == [72] * 2 and (tmp_path / "late").exists()


def test_a_failure_that_a_step_swallows_still_fails_the_step(job, tmp_path):
    job.size = 2

    def main():
        rank, pair = init(), dist.new_group([0, 1])

        def build():
            def step(n):
                if (rank, n) == (1, 5) and not (tmp_path / "failed").exists():
                    (tmp_path / "failed").touch()
                    graywire.torch.communicator(pair).abandon()
                with contextlib.suppress(RuntimeError):
                    dist.all_reduce(total, group=pair)

            return Run(step, {"total": (total := torch.ones(1))})

        return train(build, 9, every=2).state["total"].item()

    assert job.run(main) == [2**9] * 2


def test_a_hook_that_only_fsdp2_holds_is_sealed(tmp_path):
    def hooked(_, mesh):
        def build():
            model, calls = fully_shard(nn.Linear(4, 4), mesh=mesh), []
            model.set_all_reduce_hook(lambda _: calls.append(0))
            return Run(lambda n: model(torch.ones(4)).sum().backward(), {"model": model})

        return build

    drill = Drill(tmp_path, {"": (hooked, [])}, prepare=lambda: init_device_mesh("cpu", (4,)))
    assert_refused(drill.run()[""], "`calls.0` has changed")


@pytest.mark.parametrize(
    ("name", "line"),
    [
        ("hiding", "from . import place"),
        ("tabnanny", "from . import place"),
        ("hiding_more", "place = __import__('importlib').import_module(__name__ + '.place')"),
    ],
)
def test_a_module_that_a_step_imports_is_sealed(tmp_path, monkeypatch, name, line):
    (package := tmp_path / name).mkdir()
    (package / "__init__.py").write_text(f"def step(n):\n {line}\n place.count += 1")
    (package / "place.py").write_text("count = 0")
    monkeypatch.syspath_prepend(tmp_path)
    step, _ = importlib.import_module(name).step, importlib.import_module(f"{name}.place")
    others = sorted({it.partition(".")[0] for it in sys.modules} - {name})
    ends = Drill(tmp_path, {"": (lambda _: lambda: Run(step, {}, ignore=others), [])}).run()[""]
    assert_refused(ends, f"`{name}.place.count` has changed")


def test_a_global_of_the_scripts_that_only_an_operator_reaches_is_sealed(tmp_path):
    def script(_):
        source = "calls = []\ndef gain(x): calls.append(0); return x + 1"
        exec(source, main := vars(sys.modules["__main__"]))
        torch.library.custom_op(
            "test::gain", main["gain"], mutates_args=(), schema="(Tensor x) -> Tensor"
        )
        return lambda: Run(lambda n: torch.ops.test.gain(torch.ones(1)), {})

    assert_refused(Drill(tmp_path, {"": (script, [])}).run()[""], "`calls.0` has changed")


def test_so_is_a_global_of_another_of_its_modules(tmp_path, monkeypatch):
    (tmp_path / "kernels.py").write_text("calls = []\ndef gain(x): calls.append(0); return x + 1")
    monkeypatch.syspath_prepend(tmp_path)

    def script(_):
        gain = importlib.import_module("kernels").gain
        torch.library.define("test::gain", "(Tensor x) -> Tensor")
        torch.library.impl("test::gain", "cpu", gain)
        return lambda: Run(lambda n: torch.ops.test.gain(torch.ones(1)), {})

    assert_refused(Drill(tmp_path, {"": (script, [])}).run()[""], "`kernels.calls.0` has changed")


def test_a_rank_that_comes_first_disturbs_no_message_of_the_others(job, tmp_path):
    job.size = 3

    def main():
        value = torch.full((1,), float(rank := init()))
        dist.new_group([1, 2])
        if rank == 1:
            time.sleep(0.5)
            dist.send(value, 2)
            dist.send(value, 0)
        elif rank == 2:
            dist.recv(value, 1)
        train(counting(tmp_path), 4)
        if rank == 0:
            dist.recv(value, 1)
        return value.item()

    assert job.run(main) == [1] * 3


def test_a_rank_that_is_fenced_in_the_last_barrier_ends_though_the_others_have_left(job, tmp_path):
    job.size, job.variables["GRAYWIRE_JOIN_TIMEOUT"] = 3, "30"

    def main():
        init()
        world, barrier = graywire.torch.communicator(), dist.barrier

        def interrupted():
            """It commits, but this rank's caller is not told."""
            (call := world.start.barrier()).wait()
            world._native.interrupt([call._native], False)
            raise world.failure

        dist.barrier = interrupted if world.rank == 1 else barrier
        result = bits(train(counting(tmp_path), 4).state)
        dist.destroy_process_group()
        return result

    first, *others = job.run(main)
    assert others == [first] * 2


@pytest.mark.parametrize("is_endless", [False, True])
def test_retries_outlast_deadlines_that_a_wait_for_a_core_has_shortened(job, tmp_path, is_endless):
    """A step fails for as long as they are short, and the clock moves only while the rank sleeps."""
    job.size, job.variables["GRAYWIRE_JOIN_TIMEOUT"] = 2, "30"

    def pass_time(_):
        if not is_endless:
            (tmp_path / "passed").touch()

    def trip(place, n):
        if (dist.get_rank(), place, n) == (0, "step", 5) and not (tmp_path / "passed").exists():
            graywire.torch.abandon()

    def main():
        if init() == 0:
            graywire.torch._train.loop.time = SimpleNamespace(
                sleep=pass_time, monotonic=time.monotonic
            )
            graywire._native.Communicator.shortened_for = lambda _: timedelta(seconds=10)
        try:
            return train(counting(tmp_path, trip), 7, every=1, most_retries=4).state["total"].item()
        except (graywire.StepFailed, graywire.Fenced):
            return "gave up"

    assert job.run(main) == ["gave up" if is_endless else 42] * 2


def test_a_rank_that_is_slow_at_trains_own_work_fails_no_call(job, tmp_path):
    job.size, job.variables["GRAYWIRE_DEADLINE"] = 2, "4"

    def main():
        if init() == 1:
            gc.collect = functools.partial(time.sleep, 6)

        def build():
            dist.barrier()
            return Run(abs, {})

        train(build, 4, memory=tmp_path, most_retries=1)

    job.run(main)
