"""The save says what is loaded: in the page's own loop, under FSDP, and from c39960d5's folders.

`python test_saved_states.py`, with that release installed, makes `stored/frameworks-1.tar.xz`.
"""

import json
import random
import shutil
import tempfile
from pathlib import Path

import pytest
import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from losses import OPTIMIZERS, Lost, Network, bits, enter, lose, of_first_rank, rows, until
from test_checkpoints import Site, error_of, site  # noqa: F401
from test_documented_loops import printed
from test_memory_strategy import fit
from test_memory_trainer import outcome, trainer_of
from torch.distributed.checkpoint.state_dict import StateDictOptions, get_state_dict
from torch.distributed.fsdp import FullyShardedDataParallel, fully_shard

import graywire.torch.checkpoint as checkpoint

STEPS, STORED = 6, Path(__file__).with_name("stored")


def parts(optimizer, kind="replicas"):
    """The first layer is frozen at the start, and thawed in step 1."""
    model = Network()
    if kind == "sharded":
        fully_shard(model, mesh=dist.DeviceMesh("cpu", range(dist.get_world_size())))
    if kind == "compiled":
        model = torch.compile(model, backend="eager")
    return model, OPTIMIZERS[optimizer](model.parameters())


def learn(model, optimizer, steps, kind="replicas"):
    for step in steps:
        model.first.requires_grad_(step > 0 or kind == "sharded")
        getattr(model, "_orig_mod", model)(rows(4, 2 * step + dist.get_rank())).backward()
        for it in model.parameters() if kind != "sharded" else ():
            if it.grad is not None:
                dist.all_reduce(it.grad)
        optimizer.step(), optimizer.zero_grad()
    return of_first_rank(bits([model.state_dict(), optimizer.state_dict()]))


@pytest.mark.parametrize(
    ("optimizer", "kind"),
    [
        *((it, "replicas") for it in OPTIMIZERS),
        ("lookahead", "sharded"),
        ("adam", "compiled"),
    ],
)
def test_a_loop_that_is_restored_after_every_step_ends_as_a_calm_one(site, optimizer, kind):  # noqa: F811
    def main():
        for step in range(STEPS):
            model, own = parts(optimizer, kind)
            model.first.requires_grad_(kind == "sharded")
            if (reader := checkpoint.Reader(site.folder, memory=site.memory)).exists():
                assert checkpoint.restore(reader, model, own) == {"done": step, "table": {1: ()}}
                # Every rank has the first one's buffers.
                assert bits(model.norm.running_mean) == of_first_rank(bits(model.norm.running_mean))
            found = learn(model, own, [step], kind)
            state = checkpoint.state_of(model, own, done=step + 1, table={1: ()})
            dcp.save(
                state, storage_writer=checkpoint.Writer(site.folder, disk=False, memory=site.memory)
            )
            lose(site, [step % 2])
        return found == learn(*parts(optimizer, kind), range(STEPS), kind)

    assert site.run("AB", main)


def test_a_sharded_save_is_restored_on_more_ranks_and_into_replicas(site):  # noqa: F811
    def save():
        found = learn(*(own := parts("lookahead", "sharded")), range(4), "sharded")
        dcp.save(
            checkpoint.state_of(*own),
            storage_writer=checkpoint.Writer(site.folder, memory=site.memory),
        )
        return found

    def load(kind):
        checkpoint.restore(
            checkpoint.Reader(site.folder, memory=site.memory), *(own := parts("lookahead", kind))
        )
        return learn(*own, ())

    saved = site.run("AB", save)
    assert site.run("ABCD", lambda: load("sharded")) == saved
    assert site.run("A", lambda: load("replicas")) == saved


@pytest.mark.parametrize("has_mesh", [False, True])
def test_flat_parameters_are_restored_with_an_outline_or_without(site, has_mesh):  # noqa: F811
    def make():
        mesh = dist.DeviceMesh("cpu", range(2)) if has_mesh else None
        # With no GPU, PyTorch cannot load a `ShardedTensor` of which some rank has no part.
        torch.manual_seed(0)
        model = FullyShardedDataParallel(
            torch.nn.Linear(4, 2), device_id=torch.device("cpu"), device_mesh=mesh
        )
        return model, OPTIMIZERS["adam"](model.parameters())

    def go(model, optimizer, steps):
        for step in steps:
            model(rows(4, step)).square().mean().backward(), optimizer.step(), optimizer.zero_grad()
        return bits(list(model.parameters()))

    def main():
        go(*(first := make()), range(2))
        by_name = dict(zip(("model", "optimizer"), get_state_dict(*first), strict=True))
        for name, state in ("new", checkpoint.state_of(*first)), ("old", by_name):
            dcp.save(state, storage_writer=checkpoint.Writer(site.path / name, memory=site.memory))
        expected = go(*first, range(2, 4))
        for name in "new", "old":
            checkpoint.restore(
                checkpoint.Reader(site.path / name, memory=site.memory), *(own := make())
            )
            assert go(*own, range(2, 4)) == expected

    site.run("AB", main)


def test_the_pages_loop_goes_on_with_all_of_its_optimizers_state(site):  # noqa: F811
    def run(steps):
        model, optimizer = parts("lookahead")
        source = printed("checkpoints.md", "Reader, Writer").replace(
            "...", "learn(model, optimizer, [step])"
        )
        source = source.replace('"latest"', f'"latest", memory="{site.memory}"')
        exec(source, dict(model=model, optimizer=optimizer, steps=steps, learn=learn, dcp=dcp))
        return learn(model, optimizer, ())

    def main():
        enter(site)
        run(4)
        return run(STEPS) == learn(*parts("lookahead"), range(STEPS))

    assert site.run("AB", main)


@pytest.mark.parametrize("kind", ["replicas", "sharded"])
@pytest.mark.parametrize("is_flat", [False, True])
def test_ur1_a_template_that_lacks_part_of_the_optimizers_state_is_refused(site, kind, is_flat):  # noqa: F811
    """As the released page's loop has it, which takes the template from a new optimizer."""

    def make():
        model, optimizer = parts("lookahead", kind)
        # For a weight that has had no gradient, that loop asks for too much, and PyTorch refuses.
        model.unused.requires_grad_(False)
        return model, optimizer

    def by_name(model, optimizer):
        options = StateDictOptions(flatten_optimizer_state_dict=is_flat)
        weights, moments = get_state_dict(model, optimizer, options=options)
        return {"model": weights, "optimizer": moments, "ema": {"state": {"count": 1}}}

    def load(state):
        dcp.load(state, storage_reader=checkpoint.Reader(site.folder, memory=site.memory))

    def main():
        learn(*(own := make()), range(4), kind)
        own[1].state[own[0].first.weight]["unused"] = torch.zeros(0)
        dcp.save(by_name(*own), storage_writer=checkpoint.Writer(site.folder, memory=site.memory))
        new = by_name(*make())
        assert "entries of an optimizer's state" in error_of(lambda: load(new))
        load({"model": new["model"]})
        del own[1].state[own[0].first.weight]["unused"]
        learn(*(grown := make()), range(6), kind)
        load(by_name(*grown) | {"ema": {}})
        return bits(grown[1].state_dict()["state"]) == bits(own[1].state_dict()["state"])

    assert site.run("AB", main)


def test_ga13_so_is_one_that_lacks_a_schedulers_settings_too(site):  # noqa: F811
    def load(state):
        reader = checkpoint.Reader(site.folder, memory=site.memory)
        dcp.load({"optimizer": state}, storage_reader=reader)
        return state

    def main():
        groups, first = [{"lr": 0.1, "params": ["a"]}], {"step": torch.ones(())}
        own = {"state": {"a": first | {"slow": torch.ones(2)}}}
        own["param_groups"] = [groups[0] | {"initial_lr": 1.0}]
        writer = checkpoint.Writer(site.folder, memory=site.memory)
        dcp.save({"optimizer": own}, storage_writer=writer)
        assert "a.slow" in error_of(lambda: load({"state": {"a": first}, "param_groups": groups}))
        return load({"param_groups": [{"lr": 0.0}]})

    assert site.run("AB", main) == {"param_groups": [{"lr": 0.1}]}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="GA13: the layer may yet be thawed")
def test_known_issue_ga13_but_not_one_whose_layer_stays_frozen(site):  # noqa: F811
    def state(names):
        moments = {it: {"step": torch.ones(())} for it in names}
        return {"optimizer": {"state": moments, "param_groups": [{"lr": 0.1}]}}

    def main():
        dcp.save(state("ab"), storage_writer=checkpoint.Writer(site.folder, memory=site.memory))
        try:
            dcp.load(state("a"), storage_reader=checkpoint.Reader(site.folder, memory=site.memory))
        except dcp.CheckpointException as error:
            return "would leave out" in str(error)
        return False

    is_refused = site.run("AB", main)
    assert not is_refused


def test_a_save_of_another_model_is_refused(site):  # noqa: F811
    def main():
        model, optimizer = parts("sgd")
        dcp.save(
            checkpoint.state_of(model, optimizer),
            storage_writer=checkpoint.Writer(site.folder, memory=site.memory),
        )
        reader, unused = checkpoint.Reader(site.folder, memory=site.memory), model.unused
        del model.unused
        with pytest.raises(RuntimeError, match=r"unused\.weight.*the model lacks"):
            checkpoint.restore(reader, model, optimizer)
        model.unused, model.more = unused, torch.nn.Linear(1, 1)
        with pytest.raises(RuntimeError, match=r"lacks the model's.*more\.weight"):
            checkpoint.restore(reader, model, optimizer)

    site.run("AB", main)


def test_fe9_a_sharded_named_value_is_refused_on_every_rank(site):  # noqa: F811
    def main():
        model, optimizer = parts("adam", "sharded")
        with pytest.raises(ValueError, match=r"`ema\..*` is sharded"):
            checkpoint.state_of(model, optimizer, ema=model.state_dict())

    site.run("AB", main)


def test_fe5_ranks_with_different_layers_are_refused(site):  # noqa: F811
    def main():
        model = torch.nn.ModuleDict({f"layer{dist.get_rank()}": torch.nn.Linear(4, 4)})
        state = checkpoint.state_of(model, torch.optim.Adam(model.parameters()))
        writer = checkpoint.Writer(site.folder, memory=site.memory)
        return "pipeline stages" in error_of(lambda: dcp.save(state, storage_writer=writer))

    assert site.run("AB", main)


def test_fe8_keys_that_were_numbers_come_back_as_such_or_are_refused(site):  # noqa: F811
    def again(name, **others):
        state = dict(zip(("model", "optimizer"), get_state_dict(*parts("adam")), strict=True))
        dcp.save(state | others, storage_writer=checkpoint.Writer(name, memory=site.memory))
        return checkpoint.restore(checkpoint.Reader(name, memory=site.memory), *parts("adam"))

    def main():
        enter(site)
        schedule = torch.optim.lr_scheduler.MultiStepLR(parts("adam")[1], [5, 5, 9])
        found = again("schedule", schedule=schedule.state_dict())["schedule"]
        assert sorted(found["milestones"].elements()) == [5, 5, 9]
        with pytest.raises(RuntimeError, match="`table` are numbers or strings"):
            again("table", table={1: 2})

    site.run("A", main)


def test_fe10_a_note_is_written_through_a_link_to_a_folder_yet_to_be_made(tmp_path):
    from graywire.torch.checkpoint._series import Series

    (tmp_path / "latest").symlink_to(tmp_path / "scratch/run")
    (series := Series(tmp_path / "latest", tmp_path)).write_note("checkpoint-3", 3)
    assert series.read_note().step == 3 and (tmp_path / "scratch/run").is_dir()


def test_a_damaged_note_is_refused_by_name(tmp_path):
    from graywire.torch.checkpoint._series import Series

    (series := Series(tmp_path, tmp_path)).write_note("checkpoint-3", 3, {"checkpoint-6": 1})
    good, draw = (file := tmp_path / "graywire.note").read_bytes(), random.Random(0)
    values = None, 1, 1.5, "", [], [[]], {}, {"a": []}
    wrong = [
        json.dumps(json.loads(good) | {k: x}).encode() for k in json.loads(good) for x in values
    ]
    wrong += [
        good[:at] + draw.randbytes(draw.randrange(3)) + good[at + 1 :] for at in range(len(good))
    ]
    for data in [*wrong, *(good[:at] for at in range(len(good)))]:
        file.write_bytes(data)
        try:
            note = series.read_note()
        except RuntimeError as error:
            assert "graywire.note is damaged" in str(error)
        else:
            assert note.covers(None) == (None in note.saves) and note._asdict() == json.loads(data)


def store(place):
    """One host's saves all go to disk. Each run is lost after step 6 or, in the loop, step 4."""

    def main():
        enter(place)
        with pytest.raises(Lost):
            trainer_of("trainer", until("step_begin", 6), place.memory).train(True)
        with pytest.raises(Lost):
            fit("lightning", until("train_batch_start", 6), place.memory)
        learn(*(own := parts("adam")), range(4))
        state = dict(zip(("model", "optimizer"), get_state_dict(*own), strict=True), done=4)
        dcp.save(state, storage_writer=checkpoint.Writer("loop", memory=place.memory))

    place.run("AA", main)
    for it in {*place.path.iterdir()} - {
        place.path / it for it in ("trainer", "lightning", "loop")
    }:
        shutil.rmtree(it) if it.is_dir() else it.unlink()
    shutil.make_archive(str(STORED / "frameworks-1"), "xztar", place.path)


def test_the_folders_of_c39960d5_are_resumed_whole(site):  # noqa: F811
    def main():
        enter(site)
        starts = []
        watch = lambda hook, step: starts.extend([step] * (hook in ("start", "train_start")))  # noqa: E731
        trained = outcome(trainer_of("trainer", watch, site.memory), True)
        close(trained, outcome(trainer_of("calm"), None))
        runs = fit("lightning", watch, site.memory), fit("calm")
        close(
            *(
                of_first_rank(
                    bits([it.lightning_module.network.state_dict(), it.optimizers[0].state_dict()])
                )
                for it in runs
            )
        )
        others = checkpoint.restore(
            checkpoint.Reader("loop", memory=site.memory), *(own := parts("adam"))
        )
        runs = learn(*own, range(4, STEPS)), learn(*parts("adam"), range(STEPS))
        # That release's printed lines saved each buffer from any one of the replicas.
        close(*([{k: x for k, x in it[0].items() if "running" not in k}, it[1]] for it in runs))
        return starts, others

    shutil.unpack_archive(STORED / "frameworks-1.tar.xz", site.path)
    assert site.run("AB", main) == ([6, 6], {"done": 4})


def close(found, expected):
    """The stored steps were computed on another processor."""
    if isinstance(expected, dict | list):
        keys = expected if isinstance(expected, dict) else range(len(expected))
        assert len(found) == len(expected)
        for key in keys:
            close(found[key], expected[key])
    else:
        assert found == pytest.approx(expected, abs=1e-4)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as scratch:
        store(Site(Path(scratch)))
