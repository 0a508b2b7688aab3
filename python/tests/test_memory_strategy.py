"""`MemoryStrategy` against Lightning's own `DDPStrategy`."""

import logging
import os
import random
from pathlib import Path

import lightning
import pytest
import torch
import torch.distributed as dist
from lightning.pytorch.callbacks import Callback, EarlyStopping, ModelCheckpoint
from lightning.pytorch.strategies import DDPStrategy
from losses import (
    OPTIMIZERS,
    Lost,
    Network,
    bits,
    calm,
    enter,
    lose,
    of_first_rank,
    rows,
    through_losses,
    until,
)
from test_checkpoints import site  # noqa: F401
from torch.optim.lr_scheduler import ReduceLROnPlateau, StepLR
from torch.utils.data import DataLoader
from torchdata.stateful_dataloader import StatefulDataLoader

from graywire.torch.checkpoint.lightning import MemoryStrategy

#: Scores by the count of validations, so that the best is neither the first nor the last.
SCORES = [3.0, 1.0, 2.0, 2.5, 2.7, 2.8, 2.9]
HOOKS = "train_start train_batch_start validation_start validation_end train_end fit_end"


class Model(lightning.LightningModule):
    """Each of its hooks leaves a trace in its weights."""

    def __init__(self, strike, optimizer, schedule, is_stateful):
        super().__init__()
        self.network, self.strike, self.choices = Network(), strike, (optimizer, schedule)
        self.is_stateful = is_stateful
        self.register_buffer("counts", torch.zeros(5, dtype=torch.long))

    def training_step(self, batch, at):
        # Lightning's own restart begins a plain loader's epoch again.
        seed = int(batch) if self.is_stateful else 2 * at + self.global_rank
        return self.network(rows(4, 100 * self.current_epoch + seed))

    def validation_step(self, _):
        self.log("score", SCORES[min(int(self.counts[0]), len(SCORES) - 1)], batch_size=1)
        self.counts[0] += 1

    def count(self, at, hook):
        self.strike(f"the module's {hook}", self.global_step)
        self.counts[at] += 1

    def on_train_batch_end(self, *_):
        self.count(1, "batch")

    def on_train_epoch_start(self):
        self.count(2, "new epoch")

    def on_train_epoch_end(self):
        self.count(3, "epoch")

    def on_train_end(self):
        self.count(4, "end")

    def configure_optimizers(self):
        optimizer = OPTIMIZERS[self.choices[0]](self.parameters())
        kind, interval, frequency = self.choices[1]
        scheduler = (
            StepLR(optimizer, 2) if kind == "fixed" else ReduceLROnPlateau(optimizer, patience=0)
        )
        config = dict(scheduler=scheduler, interval=interval, frequency=frequency, monitor="score")
        return [optimizer], [config]


def hooks_of(strike):
    def hook(name):
        return lambda _, trainer, *rest: strike(name, trainer.global_step)

    return type("Hooks", (Callback,), {f"on_{it}": hook(it) for it in HOOKS.split()})()


def fit(out, strike=calm, memory=None, path=..., every=2, callbacks=(), **settings):
    """An epoch has four batches. With no `memory` it is `DDPStrategy`."""
    logging.getLogger("lightning.pytorch").setLevel(logging.ERROR)
    is_stateful = settings.pop("is_stateful", False)
    choices = settings.pop("optimizer", "adam"), settings.pop("schedule", ("fixed", "step", 1))
    model = Model(strike, *choices, is_stateful)
    ddp = dict(process_group_backend="graywire", find_unused_parameters=True)
    own = dict(memory=memory, memory_steps=every)
    strategy = MemoryStrategy(f"{out}/latest", **own, **ddp) if memory else DDPStrategy(**ddp)
    plain = dict(accelerator="cpu", num_nodes=2, logger=False, num_sanity_val_steps=0, max_epochs=3)
    plain |= dict(enable_progress_bar=False, enable_model_summary=False, default_root_dir=out)
    plain["enable_checkpointing"] = any(isinstance(it, ModelCheckpoint) for it in callbacks)
    callbacks = [hooks_of(strike), *callbacks]
    trainer = lightning.Trainer(strategy=strategy, callbacks=callbacks, **plain | settings)
    loader = (StatefulDataLoader if is_stateful else DataLoader)(range(8))
    path = getattr(strategy, "ckpt_path", None) if path is ... else path
    trainer.fit(model, loader, DataLoader(range(2)), ckpt_path=path)
    return trainer


def outcome(out, strike, memory, seed):
    settings = drawn(seed)
    best = ModelCheckpoint(
        f"{out}/best", monitor="score", save_top_k=settings.pop("top"), save_last=True
    )
    early = [EarlyStopping("score", patience=1)] * settings.pop("stops_early")
    trainer = fit(out, strike, memory, callbacks=[best, *early], **settings)
    dist.barrier()
    found = {
        "weights": trainer.lightning_module.state_dict(),
        "optimizer": trainer.optimizers[0].state_dict(),
        "place": (trainer.global_step, trainer.current_epoch),
        "best": (Path(best.best_model_path).name, best.best_model_score),
        "checkpoints": {it.name: torch.load(it)["state_dict"] for it in Path(out).glob("best/e*")},
        # Lightning writes this once more at the end of a resumed run that has found no better model.
        "last": [it.name for it in Path(out).glob("best/last*")],
    }
    return of_first_rank(bits(found))


def drawn(seed):
    draw = random.Random(seed)
    settings = dict(optimizer=[*OPTIMIZERS][-seed % len(OPTIMIZERS)], every=draw.choice([1, 2, 3]))
    settings |= dict(top=draw.choice([1, -1]), stops_early=seed % 5 == 3, is_stateful=seed % 4 == 2)
    settings |= [{}, dict(max_steps=8, max_epochs=-1), dict(max_steps=7)][seed % 3]
    settings["val_check_interval"] = interval = draw.choice([1.0, 2, 3])
    settings["accumulate_grad_batches"] = draw.choice([1, 1, 2])
    fixed = draw.choice([("fixed", "step", 1), ("fixed", "epoch", 1)])
    plateau = ("plateau", "step", 2) if interval == 2 else ("plateau", "epoch", 1)
    return settings | dict(schedule=fixed if seed % 2 else plateau)


@pytest.mark.parametrize("seed", range(int(os.environ.get("DRAWS", 4))))
def test_a_host_is_lost_at_every_hook_and_the_run_ends_as_a_calm_one(site, seed):  # noqa: F811
    def main():
        enter(site)
        run = lambda it: outcome("out", it, site.memory, seed)  # noqa: E731
        return outcome("calm", calm, None, seed), *through_losses(site, run)

    expected, found, undone = site.run("AB", main)
    assert found == expected
    assert undone <= drawn(seed)["every"] + drawn(seed)["is_stateful"]


def started_at(site, strike=calm, lost=(0,), **settings):  # noqa: F811
    starts = []

    def watch(hook, step):
        starts.extend([step] * (hook == "train_start"))
        strike(hook, step)

    try:
        fit("out", watch, site.memory, **settings)
    except Lost:
        lose(site, lost)
    return starts[0] if starts else None


class Saving(Callback):
    def __init__(self, step, name):
        self.step, self.name = step, name

    def on_train_batch_end(self, trainer, *_):
        if trainer.global_step == self.step:
            trainer.save_checkpoint(self.name)
            raise Lost


def test_a_fast_dev_run_saves_nothing(site):  # noqa: F811
    def main():
        enter(site)
        return started_at(site, fast_dev_run=True), started_at(site)

    assert site.run("AB", main) == (0, 0)


@pytest.mark.parametrize(
    ("name", "step", "lost", "resumed"),
    [
        ("hpc_ckpt_1.ckpt", 1, [0], 1),
        ("hpc_ckpt_1.ckpt", 7, [0], 7),
        ("hpc_ckpt_1.ckpt", 7, [0, 1], 7),
        ("own.ckpt", 7, [0], 6),
        ("own.ckpt", 7, [0, 1], 7),
    ],
)
def test_lightnings_own_checkpoint_is_loaded_if_it_is_further(site, name, step, lost, resumed):  # noqa: F811
    def main():
        enter(site)
        started_at(site, lost=lost, callbacks=[Saving(step, name)])
        return started_at(site, until("train_batch_start", 10)), started_at(site)

    assert site.run("AB", main) == (resumed, 10)


@pytest.mark.parametrize(("lost_at", "lost", "resumed"), [(3, [0], 3), (7, [0], 6), (7, [0, 1], 4)])
def test_after_a_rollback_no_restart_finds_the_abandoned_run(site, lost_at, lost, resumed):  # noqa: F811
    def main():
        enter(site)
        started_at(site, callbacks=[Saving(3, "good.ckpt")])
        started_at(site)
        started_at(site, until("train_batch_start", lost_at), lost, path="good.ckpt")
        return started_at(site)

    assert site.run("AB", main) == resumed


def test_a_run_that_is_resumed_with_no_step_left_ends_on_disk(site):  # noqa: F811
    def main():
        enter(site)
        started_at(site, until("train_batch_start", 6))
        started_at(site, max_steps=6)
        lose(site, [0, 1])
        return started_at(site)

    assert site.run("AB", main) == 6


def test_the_tuners_trial_steps_are_not_saved(site):  # noqa: F811
    class Finder(lightning.pytorch.callbacks.LearningRateFinder):
        def on_fit_start(self, trainer, module):
            module.lr = 0.1
            self.lr_find(trainer, module)
            raise Lost

    def main():
        enter(site)
        started_at(site, callbacks=[Finder(num_training_steps=6, update_attr=False)])
        return started_at(site)

    assert site.run("AB", main) == 0


def test_fe2_one_rank_alone_may_write_weights_through_the_strategy(site):  # noqa: F811
    class Exporting(Callback):
        def on_train_epoch_end(self, trainer, module):
            if trainer.is_global_zero:
                trainer.strategy.save_checkpoint({"state_dict": module.state_dict()}, "weights.pt")

    def main():
        enter(site)
        return fit("out", memory=site.memory, every=7, callbacks=[Exporting()]).global_step

    assert site.run("AB", main) == 12
