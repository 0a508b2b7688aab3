"""A recovery never contradicts a step that has ended. What no step has yet shown is the caller's."""

import collections
import copy
import os
import random
import shutil
import types

import numpy as np
import pytest
import test_train_kinds as kinds
import test_train_loaders as loaders
import torch
import torch.distributed as dist
from plain_loop import Trial
from test_train_internals import fitting, layers
from torch.nn.parallel import DistributedDataParallel
from training import Drill, assert_same_bits, bits, init

import graywire.torch
from graywire.torch import Refused, Run, train
from graywire.torch._train import checksums, history
from graywire.torch._train.seal import Seal
from graywire.torch._train.state import State

pytestmark = pytest.mark.filterwarnings("ignore")


def in_a_file(n):
    with open(f"count{dist.get_rank()}", "a") as file:
        file.write(".")
    return os.path.getsize(file.name)


def counting(count):
    return lambda _: fitting(layers(), lambda n: torch.ones(8) * count(n) ** (n == 11))


HIDDEN = {
    "KN2, a file": counting(in_a_file),
    "KN2, a process": counting(kinds.in_another_process),
    "KN1": counting(kinds.in_a_librarys_global),
    "BU39": counting(kinds.in_a_lasting_thread),
    "TC7": loaders.a_value_is_too_large_to_note,
    "TE4": loaders.an_order_that_was_drawn_again_gives_the_last_batch_alike,
    "TG5": loaders.no_replayed_step_reads_a_stream_with_a_local_generator,
    "TH3": loaders.two_sources_of_one_class_have_local_generators,
}


@pytest.mark.parametrize("name", HIDDEN)
def test_hidden_state_that_changes_any_replayed_step_is_refused(tmp_path, name):
    """The snapshot is of step 8, whose replay gives the same bits."""
    trial = Trial(tmp_path, HIDDEN[name], size=1)
    assert trial.run("harmed", stop=12) == [None]
    (refusal,) = trial.run("harmed")
    (log,) = trial.log("harmed")
    *alike, last = log[13:]
    assert f"step {8 + len(alike)} gave other bits when it was run again" in str(refusal)
    assert alike and alike == log[8 : 8 + len(alike)] and last not in log[:13]


@pytest.mark.parametrize("name", HIDDEN)
def test_if_no_step_that_it_changes_had_ended_the_run_goes_on_as_from_a_checkpoint(tmp_path, name):
    """This is the caller's side of the contract."""
    trial = Trial(tmp_path, HIDDEN[name], size=1)
    assert trial.run("plain") == trial.run("harmed", stop=9) == trial.run("harmed") == [None]
    (plain,), (harmed,) = trial.log("plain"), trial.log("harmed")
    assert harmed[:11] == plain[:10] + plain[8:9] and len(harmed) == 16 and harmed[-1] != plain[-1]


@pytest.mark.parametrize("name", ["TC7", "TE4", "TG5", "TH3", "a sound loader"])
def test_nor_would_a_return_to_a_checkpoint_of_all_the_state_be_safe(job, name):
    """So no doubt about these could be settled by passing the snapshot over."""

    def build():
        torch.manual_seed(0), random.seed(0), np.random.seed(0)
        if name in HIDDEN:
            return HIDDEN[name](None)
        return loaders.epochs(loaders.Loader(loaders.Rows(lambda: 1), 4))

    def batches(run):
        seen = []
        run.state["model"].register_forward_pre_hook(lambda _, rows: seen.append(bits(rows)))
        # Every fourth step reads no batch.
        [run.step(n) for n in (9, 10, 11, 13)]
        return seen

    def main():
        init()
        calm = build()
        [calm.step(n) for n in range(8)]
        saved = copy.deepcopy({key: it.state_dict() for key, it in calm.state.items()})
        drawn = torch.get_rng_state(), random.getstate(), np.random.get_state()
        expected, resumed = batches(calm), build()
        [it.load_state_dict(saved[key]) for key, it in resumed.state.items()]
        torch.set_rng_state(drawn[0]), random.setstate(drawn[1]), np.random.set_state(drawn[2])
        return batches(resumed) == expected

    job.size = 1
    assert job.run(main) == [name not in HIDDEN]


def on_the_last_rank(_):
    def rows(n):
        return torch.ones(8) * in_a_file(n) ** (n == 11 and dist.get_rank() == 3)

    return fitting(DistributedDataParallel(layers()), rows)


def test_the_peers_of_a_lost_host_notice_and_so_does_each_later_start(tmp_path):
    trial = Trial(tmp_path, on_the_last_rank, size=4)
    trial.run("harmed", stop=12)
    shutil.rmtree(tmp_path / "memory1")
    for _ in range(2):
        assert all("step 11 gave other bits" in str(it) for it in trial.run("harmed"))


def test_a_kill_in_the_replay_and_a_move_to_another_host_lose_no_digest(tmp_path):
    def script(_):
        own = torch.zeros(1)
        return Run(
            lambda n: own.add_(in_a_file(n) * (n == 11 and dist.get_rank() == 0)), {"own": own}
        )

    trial = Trial(tmp_path, script, size=4)
    trial.run("harmed", stop=12), trial.run("harmed", stop=10)
    for old, new in ("0", "2"), ("1", "0"), ("2", "1"):
        (tmp_path / f"memory{old}").rename(tmp_path / f"memory{new}")
    assert all("step 11 gave other bits" in str(it) for it in trial.run("harmed"))


def test_a_damaged_digest_refuses_nothing(tmp_path):
    trial = Trial(tmp_path, lambda _: fitting(layers()), size=1)
    trial.run("harmed", stop=12)
    (file,) = tmp_path.glob("memory0/*/*/steps.*")
    file.write_bytes(file.read_bytes().replace(b"\n10 1 ", b"\n11 1 ")[:-3])
    assert trial.run("harmed") == [None]


@pytest.mark.parametrize("compare", [True, False])
def test_survivors_remember_though_their_files_are_deleted(job, tmp_path, compare):
    def build():
        def step(n):
            total.add_(in_a_file(n) * (n == 6))
            if n == 7 and not os.path.exists("failed"):
                dist.barrier()
                for it in tmp_path.glob(f"memory/*/*.{dist.get_rank()}.*/steps.*"):
                    it.unlink()
                dist.barrier()
                open("failed", "w").close()
                graywire.torch.abandon()
            dist.barrier()

        return Run(step, {"total": (total := torch.zeros(1))})

    def main():
        init(), os.chdir(tmp_path)
        try:
            return train(build, 9, every=4, memory="memory", compare=compare).state["total"].item()
        except Refused as error:
            return "step 6 gave other bits" in str(error)

    job.size = 2
    assert job.run(main) == [True if compare else 11] * 2


class Average:
    def __init__(self):
        self.model, self.shadows = layers(), {"first": torch.zeros(3)}
        self.count, self.phase = 0, "early"

    state_dict = load_state_dict = None


def whole_state():
    model = torch.nn.Sequential(torch.nn.Linear(99, 99), torch.nn.BatchNorm1d(99))
    model(torch.randn(2, 99)).sum().backward()
    (optimizer := torch.optim.Adam(model.parameters())).step()
    notes = {"best": 1.0, "log": [0] * 5000, "counts": collections.Counter("a"), "big": 10**5000}
    record = types.SimpleNamespace(rows=np.zeros((3, 3))[:, 1], strided=torch.zeros(4, 4).T)
    sparse, generator = torch.eye(3).to_sparse(), np.random.default_rng(0)
    plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(optimizer)
    rows = [{"loss": 0.0, "logits": torch.zeros(5000)} for _ in range(100)]
    table = dict.fromkeys(range(2000), 0)
    return types.SimpleNamespace(**locals(), average=Average())


def session_of(objects):
    state = State(objects)
    return types.SimpleNamespace(state=state, seal=Seal({}, (), state), former={}, dropped={})


CHANGES = {
    "one weight": lambda it: it.model[0].weight.data[77, 5].add_(1e-6),
    "a buffer": lambda it: it.model[1].running_var[98].add_(1),
    "a gradient": lambda it: it.model[0].weight.grad[50, 50].add_(1),
    "a moment": lambda it: it.optimizer.state[it.model[0].bias]["exp_avg"][3].add_(1),
    "a note": lambda it: it.notes.update(best=2.0),
    "a log": lambda it: it.notes["log"].append(0),
    "a key": lambda it: it.notes.update(counts=collections.Counter("b")),
    "an array": lambda it: it.record.rows.fill(1),
    "a strided tensor": lambda it: it.record.strided[1, 2].add_(1),
    "a sparse tensor": lambda it: it.sparse._values()[1].add_(1),
    "a large moment": lambda it: it.optimizer.state[it.model[0].weight]["exp_avg"][9, 9].add_(1),
    "a rate": lambda it: it.optimizer.param_groups[0].update(lr=0.5),
    "a scheduler's best score": lambda it: it.plateau.step(0.5),
    "a layer's mode": lambda it: it.model[1].eval(),
    "a frozen weight": lambda it: it.model[0].bias.requires_grad_(False),
    "Python's generator": lambda it: random.random(),
    "NumPy's generator": lambda it: np.random.rand(),
    "PyTorch's generator": lambda it: torch.rand(1),
    "a declared generator": lambda it: it.generator.random(),
    "the head of a log": lambda it: it.notes["log"].__setitem__(7, 1),
    "the head of a table": lambda it: it.table.update({7: 1}),
    "an early row": lambda it: it.rows[5].update(loss=1.0),
    "an early row's tensor": lambda it: it.rows[5]["logits"][7].add_(1),
    "an object's count": lambda it: setattr(it.average, "count", 1),
    "an object's word": lambda it: setattr(it.average, "phase", "late"),
    "an object's model": lambda it: it.average.model[0].bias.data[0].add_(1),
    "an object's tensor": lambda it: it.average.shadows["first"][2].add_(1),
}


@pytest.mark.parametrize("name", CHANGES)
def test_the_digest_shows_a_change_and_one_of_its_slices_does(name):
    def digests():
        whole, _ = checksums.checksum(session, 0, 1)
        return whole, [checksums.checksum(session, it, 64)[0] for it in range(64)]

    session = session_of(vars(it := whole_state()))
    whole, slices = digests()
    assert (whole, slices) == digests()
    CHANGES[name](it)
    assert digests()[0] != whole and digests()[1] != slices


@pytest.mark.parametrize("kind", [torch.bfloat16, torch.float32, torch.complex128, torch.bool])
def test_the_sums_for_a_gpu_show_a_change_and_an_exchange_of_rows_or_columns(kind):
    def sums(it):
        return torch.cat(checksums.fold(it)).numpy().tobytes()

    torch.manual_seed(0)
    weights = (torch.randn(3, 4096) > 0) if kind is torch.bool else torch.randn(3, 4096).to(kind)
    (changed := weights.clone())[2, 9] = not weights[2, 9]
    variants = weights, changed, weights.flip(0), weights.flip(1), weights.T, weights[0, 1:]
    assert len(set(map(sums, variants))) == len(variants) and sums(weights) == sums(weights.clone())


@pytest.mark.parametrize(("step_s", "slices"), [(1e9, 1), (0, 64)])
def test_a_large_state_is_sliced_only_if_its_digest_takes_too_long(
    tmp_path, monkeypatch, step_s, slices
):
    monkeypatch.setattr(history, "total", lambda *numbers: [*map(int, numbers)])
    folder = types.SimpleNamespace(path=tmp_path)
    past = history.History(types.SimpleNamespace(rank=0, folder=lambda _: folder))
    session = session_of({"table": torch.zeros(2**23)})
    for step in range(6):
        past.check(step, session, step_s, False)
    assert [it.slices for step in (4, 5) for it in past.rows[step]] == [slices] * 2


def changed_in_another_slice(tmp_path, monkeypatch, has_saved):
    """Runs step 9 twice, and the second time changes an element that its slice lacks."""
    monkeypatch.setattr(history, "total", lambda *numbers: [*map(int, numbers)])
    folder = types.SimpleNamespace(path=tmp_path)
    past = history.History(types.SimpleNamespace(rank=0, folder=lambda _: folder))
    session = session_of({"table": (table := torch.zeros(2**23))})
    for step in range(10):
        past.check(step, session, 0, has_saved and step == 9)
    table[-1] = 1
    with pytest.raises(Refused, match="step 9 gave other bits"):
        past.check(9, session, 0, False)


def test_bk2_a_step_that_has_written_a_checkpoint_is_compared_whole(tmp_path, monkeypatch):
    changed_in_another_slice(tmp_path, monkeypatch, has_saved=True)


@pytest.mark.xfail(
    strict=True, reason="BK2: any other step of a large state is compared in a slice"
)
def test_known_issue_bk2_so_is_every_step(tmp_path, monkeypatch):
    changed_in_another_slice(tmp_path, monkeypatch, has_saved=False)


def in_a_rate(_):
    run = fitting(layers())
    step, (group,) = run.step, run.state["optimizer"].param_groups
    run.step = lambda n: (step(n), group.update(lr=group["lr"] / in_a_file(n) ** (n == 11)))
    return run


def on_a_lost_host_alone(_):
    own = torch.zeros(1)
    return Run(lambda n: own.add_(in_a_file(n) * (n == 11 and dist.get_rank() == 3)), {"own": own})


def in_the_generator(_):
    return Run(lambda n: torch.rand(in_a_file(n) ** (n == 11)), {})


@pytest.mark.parametrize("script", [in_a_rate, in_the_generator, on_a_lost_host_alone])
def test_bk2_any_change_to_a_step_that_had_ended_is_refused(tmp_path, script):
    trial = Trial(tmp_path, script, size=4)
    trial.run("harmed", stop=12)
    shutil.rmtree(tmp_path / "memory1")
    assert all("step 11 gave other bits" in str(it) for it in trial.run("harmed"))


def test_ranks_that_a_recovery_has_joined_cut_their_digests_alike(tmp_path, monkeypatch):
    """The survivors have come to a number of slices that stays, and a replacement begins with one."""

    def script(trip):
        def build():
            def step(n):
                trip("step", n), dist.barrier(), table.add_(1)

            return Run(step, {"table": (table := torch.zeros(3 * 2**20))})

        return build

    monkeypatch.setattr("graywire.torch._train.loop._DIGESTS_SHARE", 1e-9)
    scripts = {"sliced": (script, [(1, "step", 9, "rank"), (2, "step", 11, "host")])}
    assert_same_bits(Drill(tmp_path, scripts).run()["sliced"])
