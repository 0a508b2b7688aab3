"""`MemoryTrainer` against Hugging Face's own Trainer."""

import os
import random
import shutil
from pathlib import Path

import pytest
import torch.distributed as dist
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
from safetensors.torch import load_file
from test_checkpoints import by_one, site  # noqa: F401
from transformers import EarlyStoppingCallback, Trainer, TrainerCallback, TrainingArguments

from graywire.torch.checkpoint.transformers import MemoryTrainer

#: Scores by the count of evaluations, so that the best is neither the first nor the last.
SCORES = [3.0, 1.0, 2.0, 2.5, 2.7, 2.8, 2.9]


class Model(Network):
    def forward(self, x, labels):
        return {"loss": super().forward(x, drop=0.2)}


class Hooks(TrainerCallback):
    def __init__(self, strike):
        names = [
            "step_begin",
            "optimizer_step",
            "step_end",
            "epoch_end",
            "evaluate",
            "save",
            "train_end",
        ]
        for name in "train_begin", *names:
            hook = "start" if name == "train_begin" else name
            setattr(
                self,
                f"on_{name}",
                lambda _, state, *a, hook=hook, **k: strike(hook, state.global_step),
            )


class Scored:
    def evaluation_loop(self, *arguments, **named):
        output = super().evaluation_loop(*arguments, **named)
        count = sum("eval_score" in it for it in self.state.log_history)
        output.metrics["eval_score"] = SCORES[min(count, len(SCORES) - 1)]
        return output


def trainer_of(out, strike=calm, memory=None, every=2, optimizer="adam", callbacks=(), **settings):
    """An epoch has four batches. With no `memory` it is the plain Trainer."""
    plain = dict(use_cpu=True, report_to=[], disable_tqdm=True, ddp_find_unused_parameters=True)
    plain |= dict(per_device_train_batch_size=4, num_train_epochs=3, save_strategy="no")
    arguments, model = TrainingArguments(out, **plain | settings), Model()
    data = [dict(x=it, labels=0.0) for it in rows(32)]
    kind = type("Kind", (Scored, MemoryTrainer if memory else Trainer), {})
    return kind(
        model,
        arguments,
        train_dataset=data,
        eval_dataset=data[:8],
        optimizers=(OPTIMIZERS[optimizer](model.parameters()), None),
        callbacks=[Hooks(strike), *callbacks],
        **dict(memory=memory, memory_steps=every) if memory else {},
    )


def outcome(trainer, resume):
    trainer.train(resume)
    dist.barrier()
    state, files = trainer.state, Path(trainer.args.output_dir).glob("checkpoint-*/*.safetensors")
    found = {
        "weights": trainer.model.state_dict(),
        "optimizer": trainer.optimizer.state_dict(),
        "step": state.global_step,
        "evaluations": [it["step"] for it in state.log_history if "eval_score" in it],
        "best": os.path.basename(state.best_model_checkpoint or ""),
        "checkpoints": {it.parent.name: load_file(it) for it in files},
    }
    return of_first_rank(bits(found))


def drawn(seed):
    draw = random.Random(seed)
    by = ["epoch", "steps"][seed % 2]
    settings = dict(optimizer=[*OPTIMIZERS][-seed % len(OPTIMIZERS)], every=draw.choice([1, 2, 3]))
    settings |= dict(eval_strategy=by, eval_steps=2, save_steps=draw.choice([2, 4]))
    settings |= dict(
        gradient_accumulation_steps=draw.choice([1, 1, 2, 3]), metric_for_best_model="score"
    )
    settings |= dict(greater_is_better=False, save_only_model=seed % 3 == 2)
    settings |= draw.choice([{}, dict(max_steps=7), dict(max_steps=8)])
    settings |= draw.choice(
        [{}, dict(lr_scheduler_type="reduce_lr_on_plateau", lr_scheduler_kwargs={"patience": 0})]
    )
    best = dict(
        save_strategy=by, load_best_model_at_end=True, save_total_limit=draw.choice([None, 2])
    )
    return settings | (dict(save_strategy="steps") if seed % 4 == 2 else best)


@pytest.mark.parametrize("seed", sorted({6, *range(int(os.environ.get("DRAWS", 4)))}))
def test_a_host_is_lost_at_every_hook_and_the_run_ends_as_a_calm_one(site, seed):  # noqa: F811
    def main():
        enter(site)
        run = lambda it: outcome(trainer_of("out", it, site.memory, **drawn(seed)), True)  # noqa: E731
        return outcome(trainer_of("calm", **drawn(seed)), None), *through_losses(site, run)

    expected, found, undone = site.run("AB", main)
    assert found == expected
    assert undone <= drawn(seed)["every"]


def started_at(site, resume, strike=calm, **settings):  # noqa: F811
    starts = []

    def watch(hook, step):
        starts.extend([step] * (hook == "start"))
        strike(hook, step)

    trainer = trainer_of("out", watch, site.memory, **settings)
    try:
        trainer.train(resume)
    except Lost:
        lose(site, [0])
    return starts[0], trainer.state.global_step


def test_a_run_that_has_ended_takes_no_more_steps_unless_it_is_given_more(site):  # noqa: F811
    def main():
        enter(site)
        return [started_at(site, True, max_steps=it, save_strategy="steps") for it in (5, 5, 5, 7)]

    assert site.run("AB", main) == [(0, 5), (5, 5), (5, 5), (5, 7)]


@pytest.mark.parametrize("restores", [True, False])
def test_a_run_that_stopped_early_stays_stopped(site, restores):  # noqa: F811
    def main():
        enter(site)
        settings = dict(eval_strategy="steps", eval_steps=1, metric_for_best_model="score")
        settings |= dict(greater_is_better=False, restore_callback_states_from_checkpoint=restores)
        return [
            started_at(site, True, callbacks=[EarlyStoppingCallback(1)], **settings) for _ in "12"
        ]

    assert site.run("AB", main) == [(0, 3), (3, 3)]


def test_a_run_whose_epochs_are_cut_short_ends_on_disk(site):  # noqa: F811
    class Short(TrainerCallback):
        def on_step_end(self, args, state, control, **_):
            control.should_epoch_stop = state.global_step % 3 == 0

    def main():
        enter(site)
        first = started_at(site, True, callbacks=[Short()])
        lose(site, [0, 1])
        return first, started_at(site, True, callbacks=[Short()])

    assert site.run("AB", main) == ((0, 9), (9, 9))


@pytest.mark.parametrize(("lost_at", "resumed"), [(3, 3), (5, 4), (7, 6)])
def test_after_a_rollback_no_restart_finds_the_abandoned_run(site, lost_at, resumed):  # noqa: F811
    def main():
        enter(site)
        own = dict(save_strategy="steps", save_steps=3)
        started_at(site, True, until("step_begin", 11), **own)
        started_at(site, "out/checkpoint-3", until("step_begin", lost_at), **own)
        return started_at(site, True, **own)

    assert site.run("AB", main) == (resumed, 12)


def test_a_checkpoint_whose_state_is_cut_short_is_passed_over(site):  # noqa: F811
    def main():
        enter(site)
        own = dict(save_strategy="steps", save_steps=3)
        started_at(site, True, until("step_begin", 3), **own)
        by_one(Path("out/checkpoint-3/trainer_state.json").write_text, "")
        return started_at(site, True, **own)

    assert site.run("AB", main) == (2, 12)


def test_a_checkpoint_that_is_being_written_again_does_not_count(site):  # noqa: F811
    def cut_short(*_):
        raise Lost

    def main():
        enter(site)
        started_at(site, True, until("save", 4), save_strategy="steps", save_steps=4)
        Trainer._save_optimizer_and_scheduler = cut_short
        started_at(site, True, save_strategy="steps", save_steps=4)
        return [it.name for it in Path("out/checkpoint-4").glob("*.json")]

    assert site.run("AB", main) == []


def test_a_folder_of_the_plain_trainer_is_resumed_as_by_that(site):  # noqa: F811
    def main():
        enter(site)
        own = dict(save_strategy="steps", save_only_model=True)
        trainer_of("out", max_steps=5, **own).train()
        dist.barrier()
        return started_at(site, True, **own)

    assert site.run("AB", main) == (5, 12)


def test_the_hub_is_told_to_leave_the_saves_out(site):  # noqa: F811
    def main():
        enter(site)
        Trainer.init_hf_repo = lambda *_, **named: None
        trainer_of("out", memory=site.memory, push_to_hub=True).init_hf_repo()
        return Path("out/.gitignore").read_text().split()

    assert site.run("A", main) == ["latest/"]


@pytest.mark.parametrize(("gone", "resumed"), [(6, 3), (3, 6)])
def test_fe1_fe6_a_restart_does_without_a_checkpoint_that_is_gone(site, gone, resumed):  # noqa: F811
    def fail(*_):
        raise Lost

    def main():
        enter(site)
        own = dict(save_strategy="steps", save_steps=3, max_steps=6)
        trainer_of("out", **own).train()
        dist.barrier()
        if gone == 6:
            started_at(site, True, **own, strike=fail)
        else:
            # The last checkpoint is of the run's end, so it is not worth leaving the origin for.
            by_one(os.rename, "out/checkpoint-6", "aside")
            started_at(site, True, until("step_begin", 3), every=5, **own)
            by_one(os.rename, "aside", "out/checkpoint-6")
        by_one(shutil.rmtree, f"out/checkpoint-{gone}")
        return started_at(site, True, every=5, **own)

    assert site.run("AB", main) == (resumed, 6)


def test_fe4_a_checkpoint_stays_whole_until_all_ranks_come_to_write_it_again(site):  # noqa: F811
    def never_come():
        raise Lost

    def main():
        enter(site)
        trainer = trainer_of("out", memory=site.memory, save_strategy="steps", max_steps=2)
        trainer.train()
        trainer.accelerator.wait_for_everyone = never_come
        with pytest.raises(Lost):
            trainer._save_checkpoint(trainer.model, None)
        return Path("out/checkpoint-2/trainer_state.json").exists()

    assert site.run("A", main)


def test_fe3_a_checkpoint_that_is_written_again_alike_counts(site):  # noqa: F811
    def main():
        enter(site)
        own = dict(save_strategy="steps", save_steps=3, every=50)
        started_at(site, True, until("step_begin", 11), **own)
        left = Path("out/checkpoint-6/trainer_state.json").read_bytes()
        started_at(site, "out/checkpoint-3", until("step_begin", 8), **own)
        by_one(Path("out/checkpoint-6/trainer_state.json").write_bytes, left)
        return started_at(site, True, **own)

    assert site.run("AB", main) == (6, 12)


def test_ga15_a_rollback_leaves_the_times_by_which_trainer_rotates(site):  # noqa: F811
    def main():
        enter(site)
        own = dict(save_strategy="steps", save_steps=3)
        started_at(site, True, until("step_begin", 11), **own)
        by_one(lambda: [os.utime(it, (1, 1)) for it in Path("out").glob("checkpoint-*")])
        started_at(site, "out/checkpoint-3", until("step_begin", 5), **own)
        return [it.stat().st_mtime for it in Path("out").glob("checkpoint-*")]

    assert site.run("AB", main) == [1] * 3


def test_fe3_a_copy_with_other_times_does_not_find_the_abandoned_run(site):  # noqa: F811
    def main():
        enter(site)
        own = dict(save_strategy="steps", save_steps=3)
        started_at(site, True, until("step_begin", 11), **own)
        started_at(site, "out/checkpoint-3", until("step_begin", 5), **own)
        by_one(os.utime, "out/checkpoint-9/trainer_state.json", (1, 1))
        return started_at(site, True, **own)

    assert site.run("AB", main) == (4, 12)
