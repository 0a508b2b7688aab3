"""A load brings back what samplers, streams and workers have drawn and read."""

import functools
import gc
import os
import random
import re
import select
import signal
import subprocess
import sys

import numpy as np
import pytest
import torch
from conftest import PATIENCE_S, fork
from plain_loop import Trial
from test_train_internals import feeding, fitting, layers
from torch.utils import data

from graywire.torch._train import frames, loaders, reader

Loader = pytest.importorskip("torchdata.stateful_dataloader").StatefulDataLoader
pytestmark = pytest.mark.filterwarnings("ignore")


def epochs(loader, **state):
    """Its first iterator is taken in a step. A replayed step reads nothing, so it can show nothing."""
    batches = None

    def take(n):
        nonlocal batches
        if n % 4 == 0 and n:
            return None
        if batches is None or (rows := next(batches, None)) is None:
            if hasattr(loader.dataset, "set_epoch"):
                loader.dataset.set_epoch(n)
            rows = next(batches := iter(loader))
        return rows

    return fitting(layers(), take, loader=loader, **state)


def ta2_a_sampler_has_read_a_value_that_has_since_changed(_):
    class Curriculum(data.Sampler):
        def __iter__(self):
            yield from reversed(range(20 + len(stages)))

    return feeding({"stages": (stages := [])}, stages.append, sampler=Curriculum())


def test_a_sampler_that_remembers_what_it_read_later_is_refused(tmp_path):
    def script(_):
        class Summing(data.Sampler):
            def __iter__(self):
                total = 0
                while True:
                    yield (total := total + len(stages)) % 64

        return feeding({"stages": (stages := [])}, stages.append, sampler=Summing())

    assert "Give the loader's sampler" in Trial(tmp_path, script).run("calm")[0]


class Shuffled(data.IterableDataset):
    def __init__(self):
        self.epoch = 0

    def set_epoch(self, epoch):
        self.epoch = epoch

    def __iter__(self):
        buffer = []
        for it in range(24):
            buffer.append(torch.rand(8) + it + self.epoch)
            if len(buffer) > 4:
                yield buffer.pop(random.randrange(5))


def ta3_a_stream_has_a_shuffle_buffer_and_no_state_dict(_):
    return epochs(Loader(Shuffled(), 4))


def ta3_persistent_workers_read_it(_):
    return epochs(Loader(Shuffled(), 4, num_workers=1, persistent_workers=True))


class Rows(data.Dataset):
    def __init__(self, factor):
        self.factor = factor

    def __len__(self):
        return 64

    def __getitem__(self, at):
        return torch.ones(8) * at * self.factor()


def tb6_workers_have_inherited_a_value_that_has_since_changed(_):
    run = epochs(Loader(Rows(lambda: len(notes)), 4, num_workers=1), notes=(notes := []))
    run.step = functools.partial(lambda step, n: notes.append(n) or step(n), run.step)
    return run


class Levelled(data.IterableDataset):
    def __init__(self, level):
        self.level = level

    def __iter__(self):
        level = self.level()
        for at in range(400):
            yield torch.ones(8) * (at / 80 + level * (at // 4 % 4 == 3))


def tc10_a_stream_has_read_a_value_that_has_since_changed(_):
    batches = iter(loader := Loader(Levelled(lambda: len(notes)), 4))
    notes = []
    return fitting(
        layers(), lambda n: (next(batches), notes.append(n))[0], loader=loader, notes=notes
    )


class Level:
    """A load that is repeated would leave it wrong."""

    def __init__(self):
        self.count, self.steps, self.weights = 0, [], torch.zeros(1)

    def note(self, n):
        self.count, _, _ = n, self.steps.append(n), self.weights.add_(1)

    def state_dict(self):
        return vars(self)

    def load_state_dict(self, saved):
        self.count, self.steps = saved["count"], self.steps + saved["steps"]
        self.weights.copy_(saved["weights"])


def following(change, rows, workers=1, **state):
    run = epochs(Loader(rows, 4, num_workers=workers), **state)
    run.step = functools.partial(lambda step, n: (change(n), step(n)), run.step)
    return run


def tc7_workers_have_read_an_object_that_saves_itself(_):
    rows = Rows(lambda: level.count + len(level.steps) + level.weights)
    return following((level := Level()).note, rows, level=level)


def tc7_or_only_a_part_of_one(_):
    weights = (level := Level()).weights
    return following(level.note, Rows(lambda: weights), level=level)


def tc7_or_a_buffer_and_a_rate(_):
    norm = torch.nn.BatchNorm1d(1)
    other = torch.optim.SGD(norm.parameters(), 1)
    scheduler = torch.optim.lr_scheduler.ExponentialLR(other, 0.9)
    rows = Rows(lambda: norm.num_batches_tracked + other.param_groups[0]["lr"])
    state = dict(norm=norm, other=other, scheduler=scheduler)
    return following(lambda _: (norm(torch.ones(2, 1)), scheduler.step()), rows, **state)


def tc7_so_has_a_stream(_):
    return following((level := Level()).note, Levelled(lambda: level.count), 0, level=level)


class Flowing(data.IterableDataset):
    def __init__(self, row):
        self.row = row

    def __iter__(self):
        buffer = [self.row() for _ in range(12)]
        for _ in range(40):
            buffer.append(self.row())
            yield buffer.pop(0)


def tc11_a_stream_draws_from_a_declared_generator_and_counts_its_rows(_):
    def row():
        counts["rows"] += 1
        return torch.randn(8, generator=generator)

    generator, counts = torch.Generator().manual_seed(1), {"rows": 0}
    return epochs(Loader(Flowing(row), 4), generator=generator, counts=counts)


class Opening(data.IterableDataset):
    """It saves only its place. Each row depends on what it drew as it was opened, and on later draws."""

    def __init__(self, opening):
        self.opening, self.at = opening, 0

    def __iter__(self):
        level = self.opening() or 0
        while True:
            self.at += 1
            yield torch.ones(8) * (level + random.random() + self.at / 80)

    def state_dict(self):
        return {"at": self.at}

    def load_state_dict(self, saved):
        self.at = saved["at"]


def td7_a_stream_draws_as_it_is_opened(_):
    return epochs(Loader(Opening(lambda: random.random()), 4, num_workers=2))


def td7_te7_or_shuffles_in_place_before_it_is_read(_):
    class Eager(Opening):
        def __iter__(self):
            random.shuffle(order)
            return super().__iter__()

    order = list(range(99))
    return epochs(Loader(Eager(lambda: order[0]), 4, num_workers=1))


def test_td7_a_stream_that_draws_as_it_opens_and_draws_its_place_is_refused(tmp_path):
    class Skipping(Opening):
        def __iter__(self):
            for row in super().__iter__():
                self.at += random.randrange(99)
                yield row

    def script(_):
        return epochs(Loader(Skipping(lambda: random.random()), 4, num_workers=1))

    assert "its last batch came out otherwise" in refusal_of_a_recovery(tmp_path, script)


def refusal_of_a_recovery(folder, script):
    trial = Trial(folder, script, every=6)
    assert not any(trial.run("harmed", stop=7))
    return trial.run("harmed")[0]


class Choosing(Opening):
    """Its generator is a local variable of an inner iterator's, and draws a level now and then."""

    def __init__(self, length):
        self.length, self.at, self.level = length, 0, 0

    def __iter__(self):
        for level in self.levels():
            yield torch.ones(8) * level

    def levels(self):
        generator = random.Random(1)
        while True:
            if self.at % self.length == 0:
                self.level = generator.random()
            self.at += 1
            yield self.level

    def state_dict(self):
        return {"at": self.at, "level": self.level}

    def load_state_dict(self, saved):
        self.at, self.level = saved["at"], saved["level"]


def tg5_a_workers_stream_has_a_local_generator(_):
    return epochs(Loader(Choosing(10), 4, num_workers=1))


def test_tg5_with_no_worker_its_recovery_is_refused(tmp_path):
    def script(_):
        return epochs(Loader(Choosing(8), 4))

    assert "gave other bits when it was run again" in refusal_of_a_recovery(tmp_path, script)


def test_vf1_so_is_one_whose_replayed_batch_does_not_read_that_source(tmp_path):
    class Mixture(Choosing):
        def __iter__(self):
            rare = self.levels()
            while True:
                self.rows += 1
                yield torch.ones(8) * (next(rare) if self.rows % 8 == 0 else 1)

        def state_dict(self):
            return dict(vars(self))

        def load_state_dict(self, saved):
            vars(self).update(saved)

    def script(_):
        (stream := Mixture(1)).rows = 0
        batches = iter(loader := Loader(stream, 4))
        return fitting(layers(), lambda _: next(batches), loader=loader)

    assert "gave other bits when it was run again" in refusal_of_a_recovery(tmp_path, script)


def test_tg5_but_not_if_the_stream_brings_it_back(tmp_path):
    class Skipping(Choosing):
        def levels(self):
            generator = np.random.default_rng(1)
            for _ in range(self.at):
                generator.random()
            while True:
                self.at += 1
                yield generator.random()

    def script(_):
        """The first snapshot comes after one batch."""
        batches = iter(loader := Loader(Skipping(None), 4))
        return fitting(layers(), lambda n: next(batches) if n else None, loader=loader)

    Trial(tmp_path, script, size=1).check([2, 8])


class Permuting(data.Sampler):
    def __init__(self, saves_generator):
        self.saves_generator, self.now = saves_generator, ((), None)

    def __iter__(self):
        generator = torch.Generator().manual_seed(1)
        if self.now[1] is not None:
            generator.set_state(self.now[1])
        while True:
            order = self.now[0] or tuple(torch.randperm(7, generator=generator).tolist())
            self.now = order[1:], generator.get_state() if self.saves_generator else None
            yield order[0]

    def state_dict(self):
        return {"now": self.now}

    def load_state_dict(self, saved):
        self.now = saved["now"]


def test_tg5_a_samplers_local_generator_is_checked_too(tmp_path):
    def script(_):
        return epochs(Loader(Rows(lambda: 1), 2, sampler=Permuting(False)))

    assert "gave other bits when it was run again" in refusal_of_a_recovery(tmp_path, script)


def tg5_a_sampler_saves_its_local_generator(_):
    return epochs(Loader(Rows(lambda: 1), 2, sampler=Permuting(True), num_workers=1))


def no_replayed_batch_reads_a_source_that_saves_its_local_generator(_):
    class Mixture(data.IterableDataset):
        def __init__(self):
            self.now = 0, random.Random(1).getstate()

        def rare(self):
            (generator := random.Random()).setstate(self.now[1])
            while True:
                row, self.now = generator.random(), (self.now[0], generator.getstate())
                yield row

        def __iter__(self):
            rare = self.rare()
            while True:
                self.now = self.now[0] + 1, self.now[1]
                yield torch.ones(8) * (next(rare) if self.now[0] % 14 == 1 else 1)

        def state_dict(self):
            return {"now": self.now}

        def load_state_dict(self, saved):
            self.now = saved["now"]

    batches = iter(loader := Loader(Mixture(), 4))
    return fitting(layers(), lambda _: next(batches), loader=loader)


def a_sampler_seeds_its_local_generator_for_each_order(_):
    class Seeding(Permuting):
        def __iter__(self):
            generator = torch.Generator()
            while True:
                order, epoch = self.now[0], self.now[1] or 0
                if not order:
                    generator.manual_seed(epoch := epoch + 1)
                    order = tuple(torch.randperm(7, generator=generator).tolist())
                self.now = order[1:], epoch
                yield order[0]

    batches = iter(loader := Loader(Rows(lambda: 1), 2, sampler=Seeding(None)))
    return fitting(layers(), lambda _: next(batches), loader=loader)


def tg5_or_had_one_only_before_its_load(_):
    class Once(Choosing):
        def levels(self):
            if not self.at:
                self.level = (generator := np.random.default_rng(1)).random() + generator.random()
            while True:
                self.at += 1
                yield self.level + self.at / 80

    return epochs(Loader(Once(None), 4, num_workers=1))


def td7_or_it_takes_a_state_with_a_shuffle_buffer_only_as_it_is_opened(_):
    class Buffered(data.IterableDataset):
        def __init__(self):
            self.now = self.first = 9, tuple(range(9))

        def __iter__(self):
            at, rows = self.first[0], list(self.first[1])
            while True:
                rows.append(at := at + 1)
                row = rows.pop(random.randrange(10))
                self.now = at, tuple(rows)
                yield torch.ones(8) * row / 80

        def state_dict(self):
            return {"now": self.now}

        def load_state_dict(self, saved):
            self.now = self.first = saved["now"]

    return epochs(Loader(Buffered(), 4, num_workers=2, snapshot_every_n_steps=3))


class Endless(Opening):
    """It draws a level for each of its own epochs, and does not save that."""

    def __init__(self, length, row):
        self.length, self.row, self.at = length, row, 0

    def __iter__(self):
        while True:
            level = random.random()
            while self.at < self.length:
                self.at += 1
                yield torch.ones(8) * self.row(level, self.at)
            self.at = 0


@pytest.mark.parametrize("augment", [float, random.random])
def test_te4_a_stream_that_has_drawn_its_order_again_is_refused(tmp_path, augment):
    def script(_):
        return epochs(Loader(Endless(11, lambda level, _: level + augment()), 4, num_workers=1))

    assert "lacks an order that the stream has drawn" in refusal_of_a_recovery(tmp_path, script)


def test_te4_but_one_that_drew_it_in_its_last_batches_is_brought_back(tmp_path):
    def script(_):
        return epochs(Loader(Endless(12, lambda level, _: level), 4, num_workers=1))

    trial = Trial(tmp_path, script, every=6)
    trial.check_calm()
    assert not any(trial.run("harmed", stop=7)) and not any(trial.run("harmed"))
    for harmed, plain in zip(trial.log("harmed"), trial.log("plain"), strict=True):
        assert harmed == plain[:8] + plain[6:]


def td8_or_seeds_a_generator(_):
    return epochs(Loader(Opening(lambda: random.seed(5)), 4, num_workers=1))


def td8_a_transform_makes_its_generator_at_its_first_use(_):
    def factor():
        made.extend([] if made else [np.random.default_rng(data.get_worker_info().id)])
        return made[0].random()

    made = []
    return epochs(Loader(Rows(factor), 4, num_workers=1))


def tb7_an_inner_data_sets_transform_has_a_generator(_):
    generator = np.random.default_rng(0)
    rows = data.Subset(Rows(lambda: generator.random()), range(64))
    batches = iter(loader := Loader(rows, 4, num_workers=1))
    return fitting(layers(), lambda n: next(batches) if n % 2 else None, loader=loader)


@pytest.mark.parametrize("name", [it for it in dir() if re.match(r"t[a-g]\d", it)])
def test_every_step_has_a_plain_loops_bits(tmp_path, name):
    Trial(tmp_path, globals()[name]).check([8])


def test_tc8_a_worker_finds_generators_in_slots_defaults_and_bound_methods():
    class Slotted:
        __slots__ = ("generator",)

    first, second, third = wanted = [random.Random(it) for it in range(3)]
    (holder := Slotted()).generator = first
    found = reader._generators_in([holder, lambda it=second: it, third.random])
    assert set(found) == set(wanted)


class Shards(data.IterableDataset):
    """The second worker has two batches. With ``rewinds``, a worker that ends forgets its place."""

    def __init__(self, rewinds):
        self.rewinds, self.at, self.first = rewinds, 0, 0

    def __iter__(self):
        self.at, self.first, worker = self.first, 0, data.get_worker_info().id
        while self.at < (7 if worker else 26):
            self.at += 1
            yield torch.ones(8) * (self.at / 8 + worker)
        self.at *= not self.rewinds

    def state_dict(self):
        return {"at": self.at}

    def load_state_dict(self, saved):
        self.at = self.first = saved["at"]


@pytest.mark.parametrize("rewinds", [False, True])
def test_td3_a_worker_that_has_ended_stays_so_until_the_next_epoch(tmp_path, rewinds):
    def script(_):
        batches = iter(loader := Loader(Shards(rewinds), 4, num_workers=2, persistent_workers=True))

        def take(n):
            nonlocal batches
            rows = next(batches, None)
            return next(batches := iter(loader)) if rows is None else rows

        return fitting(layers(), take, loader=loader)

    Trial(tmp_path, script).check([8])


def a_value_is_too_large_to_note(_):
    (level := Level()).weights = torch.zeros(2**21 + 1)
    return following(level.note, Rows(lambda: level.weights[0]), level=level)


def two_sources_of_one_class_have_local_generators(_):
    class Paired(Choosing):
        def __iter__(self):
            for level, _ in zip(self.levels(), Choosing(10).levels(), strict=True):
                yield torch.ones(8) * level

    return epochs(Loader(Paired(10), 4, num_workers=1))


def test_th3_a_worker_brings_back_the_local_generators_of_sources_of_one_class(tmp_path):
    class Paired(Choosing):
        def __iter__(self):
            first, second = self.levels(), Choosing(10).levels()
            while True:
                yield torch.ones(8) * (next(first), next(second))[0]

    Trial(tmp_path, lambda _: epochs(Loader(Paired(10), 4, num_workers=1)), size=1).check()


@pytest.mark.parametrize("seed", range(20))
def test_th3_each_keeps_a_state_that_it_has_come_to_in_whatever_place(seed):
    def source(generator):
        while True:
            yield generator.random()

    def mixture(generators):
        def mix(first, second, third):
            while True:
                yield next(first), next(second), next(third)

        next(stream := mix(*map(source, generators)))
        return stream

    chance, seeds = random.Random(seed), range(3)
    noted = frames.note(mixture(map(random.Random, seeds)))
    again = chance.sample([chance.choice([it, 99]) for it in seeds], len(seeds))
    frames.impose(stream := mixture(map(random.Random, again)), noted)
    rows, wanted = next(stream), next(mixture(map(random.Random, seeds)))
    assert sorted(rows) == sorted(wanted)
    assert all(row == wanted[it] for it, row in zip(again, rows, strict=True) if it != 99)


def an_order_that_was_drawn_again_gives_the_last_batch_alike(_):
    return epochs(Loader(Endless(16, lambda level, at: level * (at > 12)), 4, num_workers=1))


def no_replayed_step_reads_a_stream_with_a_local_generator(_):
    return epochs(Loader(Choosing(10), 4))


def a_stream_seeds_a_local_generator_of_pythons_anew(_):
    class Seeding(Choosing):
        def levels(self):
            generator = random.Random(0)
            while True:
                if self.at % self.length == 0:
                    generator.seed(self.at)
                    self.level = generator.random()
                self.at += 1
                yield self.level

    batches = iter(loader := Loader(Seeding(10), 4))
    return fitting(layers(), lambda _: next(batches), loader=loader)


def a_stream_reads_ahead_after_a_load(_):
    class Packed(Opening):
        def __iter__(self):
            for document in range(self.at[0], 99):
                self.at = document + 1, self.at[1] + 13
                while self.at[1]:
                    self.at = self.at[0], self.at[1] - 1
                    yield torch.ones(8) * (13 * self.at[0] - self.at[1]) / 80

    (rows := Packed(None)).at = 0, 0
    batches = iter(loader := Loader(rows, 2))
    return fitting(layers(), lambda _: next(batches), loader=loader)


@pytest.mark.xfail(strict=True, reason="TG4, TH1: a load does not bring a stream's frame back")
@pytest.mark.parametrize(
    "script",
    [
        no_replayed_batch_reads_a_source_that_saves_its_local_generator,
        a_sampler_seeds_its_local_generator_for_each_order,
        a_stream_seeds_a_local_generator_of_pythons_anew,
        a_stream_reads_ahead_after_a_load,
    ],
)
def test_known_issue_a_stream_goes_on_as_it_would_have(tmp_path, script):
    Trial(tmp_path, script, size=1).check([8])


@pytest.mark.parametrize("is_loaded", [False, True])
def test_tg1_an_old_builds_workers_are_told_to_end(job, is_loaded):
    def main():
        # A worker that is not told is waited for that long, and then killed.
        data._utils.MP_STATUS_CHECK_INTERVAL = PATIENCE_S / 4
        loaders.watch()
        next(iter(loader := Loader(range(99), 4, num_workers=1)))
        if is_loaded:
            loaders.load(loader, *loaders.save(loader))
        (worker,), loader.cycle = loader._iterator._workers, loader
        del loader
        gc.collect()
        return worker.exitcode

    job.size = 1
    assert job.run(main) == [0]


def test_tg2_a_killed_ranks_workers_end_though_their_batches_are_unread():
    def main():
        def row():
            os.write(write, b".")
            return np.ones((2**17, 8))

        loaders.watch()
        os.setsid()
        _ = iter(Loader(Rows(row), None, num_workers=1, collate_fn=lambda it: it.numpy().tobytes()))
        # The worker has sent its first row once it has begun its second.
        os.read(read, 1), os.read(read, 1)
        os.kill(os.getpid(), signal.SIGKILL)

    (read, write), (gone, held) = os.pipe(), os.pipe()
    (rank := fork.Process(target=main)).start()
    os.close(held)
    has_ended = select.select([gone], [], [], PATIENCE_S)[0]
    if not has_ended:
        os.killpg(rank.pid, signal.SIGKILL)
    rank.join()
    os.close(read), os.close(write), os.close(gone)
    assert has_ended and rank.exitcode == -signal.SIGKILL


IMPORTER = """
import torch, torch.distributed as dist, graywire.torch
dist.init_process_group("graywire", store=dist.HashStore(), rank=0, world_size=1)

def build():
    from torchdata.stateful_dataloader import StatefulDataLoader
    order = torch.utils.data.WeightedRandomSampler(range(1, 101), 100)
    batches = iter(loader := StatefulDataLoader(range(100), 4, sampler=order))
    return graywire.torch.Run(lambda n: next(batches), {"loader": loader})

graywire.torch.train(build, 5, memory="memory")
"""


def test_td10_build_may_be_the_first_to_import_torchdata(tmp_path):
    subprocess.run([sys.executable, "-c", IMPORTER], cwd=tmp_path, timeout=PATIENCE_S, check=True)
