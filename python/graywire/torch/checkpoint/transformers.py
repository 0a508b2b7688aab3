"""Hugging Face's Trainer, with saves to the hosts' memory between its own checkpoints."""

import hashlib
import json
import logging
import os
import tempfile
from pathlib import Path
from typing import Any, NamedTuple

import torch
from accelerate.optimizer import AcceleratedOptimizer
from transformers import EarlyStoppingCallback, Trainer, TrainerState
from transformers.trainer import SCHEDULER_NAME, TRAINER_STATE_NAME
from transformers.trainer_callback import ExportableState

from graywire.torch.checkpoint import _disk
from graywire.torch.checkpoint._paths import current
from graywire.torch.checkpoint._ranks import Ranks
from graywire.torch.checkpoint._series import Note, Series, check_steps
from graywire.torch.checkpoint._state import Saved, state_of

__all__ = ["MemoryTrainer"]

_log = logging.getLogger("graywire")

#: Is among the small files of the save with which training ended, and has the epochs that were run.
_END = "graywire_end"
#: Is beside that if early stopping ended the training, and has the patience that ran out.
_PATIENCE = "graywire_patience"
#: Begins the name of an empty file that marks a checkpoint of a run that was left. It is beside the
#: note, since Trainer rotates its checkpoints by their folders' times.
_LEFT = "graywire_left."


class _Own(NamedTuple):
    """A checkpoint of Trainer's that was written to its end."""

    step: int
    path: str
    written_ns: int
    #: Under `save_only_model` it has not.
    has_optimizer: bool
    is_at_epochs_end: bool
    #: The file that says it was left. Its name has a digest, as plain Trainer may write here again.
    mark: Path


class MemoryTrainer(Trainer):  # type: ignore[misc]
    """Saves ``output_dir/latest`` to memory every ``memory_steps``, and to disk when it ends.

    ``train(resume_from_checkpoint=True)`` goes on from that save or from the last checkpoint,
    whichever is further, and starts afresh if there is neither. To use it with another subclass of
    Trainer, derive a class from both.
    """

    def __init__(
        self,
        *arguments: Any,
        memory_steps: int = 10,
        memory: str | os.PathLike[str] = "/dev/shm",
        **named: Any,
    ) -> None:
        self._memory_steps = check_steps("memory_steps", memory_steps)
        super().__init__(*arguments, **named)
        if self.is_deepspeed_enabled:
            raise ValueError("MemoryTrainer cannot save DeepSpeed's state")
        self._series = Series(Path(self.args.output_dir, "latest"), memory)
        self._begin()

    def _begin(self) -> None:
        #: While a save is being resumed: where its small files are, as in a checkpoint of Trainer's.
        self._unpacked: str | None = None
        self._resumed: Saved | None = None
        #: The checkpoint that the user has named, until it has been loaded.
        self._named: str | None = None
        #: Where a run that had nothing left to do was resumed from, unless that was its last save.
        self._unfinished: str | None = None
        self._seen_step: int | None = None
        self._own_step: int | None = None
        self._is_due = self._series.is_foreign = False

    def train(self, resume_from_checkpoint: Any = None, *arguments: Any, **named: Any) -> Any:
        self._begin()
        with tempfile.TemporaryDirectory() as folder:
            if resume_from_checkpoint is True:
                if resume_from_checkpoint := self._furthest(folder):
                    # This host may remember the folder as it was while it was being written.
                    current(Path(resume_from_checkpoint))
            elif resume_from_checkpoint:
                self._named = os.path.abspath(resume_from_checkpoint)
            return super().train(resume_from_checkpoint, *arguments, **named)

    def _furthest(self, folder: str) -> str | None:
        series, ranks = self._series, Ranks(None)
        saved = series.find()
        note, found = ranks.broadcast(lambda: (series.read_note(), self._checkpoints()))
        whole = [it for it in found if it.has_optimizer and not _is_abandoned(it, note)]
        if note and note.covers(saved):
            series.is_foreign = True
            if further := [it for it in whole if self._is_further(it, note.step)]:
                return further[-1].path
            if (
                whole
                and (origin := note.path)
                and not ranks.broadcast(lambda: current(Path(origin)).exists())
            ):
                # Trainer has rotated it away, or the user has removed it.
                last, left = whole[-1], note.abandoned
                ranks.broadcast(lambda: series.write_note(last.path, last.step, left))
                return last.path
            return note.path
        if not saved:
            # With only weights to go on from, this does as Trainer would. The note keeps a restart
            # from doing so with those that this run writes.
            usable = whole or ([] if note else found)
            step, path = usable[-1][:2] if usable else (0, None)
            series.is_foreign, abandoned = True, note.abandoned if note else {}
            ranks.broadcast(lambda: series.write_note(path, step, abandoned))
            return path
        # A job that has grown has ranks that saved no generators.
        keys = {"files.0", f"files.{self.args.process_index}"}
        lists = saved.load(dict.fromkeys(keys & saved.metadata.state_dict_metadata.keys()))
        for name, data in (it for key in sorted(lists, reverse=True) for it in lists[key]):
            Path(folder, name).write_bytes(data)
        step = TrainerState.load_from_json(Path(folder, TRAINER_STATE_NAME)).global_step
        # Of two at one step, only a save with no outline can be the earlier.
        if further := [it for it in whole if self._is_further(it, step, not saved.has_outline)]:
            return further[-1].path
        self._unpacked, self._resumed = folder, saved
        return folder

    def _is_further(self, own: _Own, step: int, wins_tie: bool = False) -> bool:
        by = (
            self.args.eval_strategy
            if self.args.save_strategy == "best"
            else self.args.save_strategy
        )
        if own.is_at_epochs_end and by != "epoch":
            # It was written before the epoch's evaluation, which Trainer would then leave out.
            return own.step > step + self._memory_steps
        return own.step > step or (own.step == step and wins_tie)

    def _checkpoints(self) -> list[_Own]:
        found = []
        for folder in current(Path(self.args.output_dir).absolute()).glob("checkpoint-*"):
            # Trainer writes this file last, and a host may have been lost before or meanwhile.
            step, file = folder.name.removeprefix("checkpoint-"), folder / TRAINER_STATE_NAME
            if not (step.isdecimal() and current(file).exists()):
                continue
            try:
                state = json.loads(data := file.read_bytes())
            except ValueError:
                _log.warning("%s is not whole, so that checkpoint is passed over", file)
                continue
            is_last = (state["epoch"] or 0) % 1 == 0 or int(step) >= state["max_steps"]
            is_whole = file.with_name(SCHEDULER_NAME).exists()
            mark = self._series.folder / f"{_LEFT}{step}.{hashlib.sha256(data).hexdigest()[:32]}"
            written_ns = file.stat().st_mtime_ns
            found.append(_Own(int(step), str(folder), written_ns, is_whole, is_last, mark))
        return sorted(found)

    def init_hf_repo(self, *arguments: Any, **named: Any) -> None:
        """Trainer uploads all of `output_dir` but its own checkpoints and what this file lists."""
        super().init_hf_repo(*arguments, **named)
        if self.is_world_process_zero():
            (file := Path(self.args.output_dir, ".gitignore")).parent.mkdir(
                parents=True, exist_ok=True
            )
            with open(file, "a+") as lines:
                lines.seek(0)
                if "latest/" not in lines.read().splitlines():
                    lines.write("\nlatest/\n")

    def _load_from_checkpoint(self, resume_from_checkpoint: str, model: Any = None) -> None:
        if not self._resumed or resume_from_checkpoint != self._unpacked:
            super()._load_from_checkpoint(resume_from_checkpoint, model)
        elif unknown := self._resumed.load_weights(self.model):
            _log.warning("the model has no place for %s of %s", unknown, self._series.folder)

    def _load_optimizer_and_scheduler(self, checkpoint: str | None) -> None:
        if self._resumed and checkpoint and checkpoint == self._unpacked:
            self._resumed.load_moments(*self._parts())
            self.lr_scheduler.load_state_dict(torch.load(Path(checkpoint, SCHEDULER_NAME)))
            return
        super()._load_optimizer_and_scheduler(checkpoint)
        if self._named:
            path, self._named, self._series.is_foreign = self._named, None, True
            Ranks(None).broadcast(lambda: self._abandon_all_but(path))

    def _abandon_all_but(self, path: str) -> None:
        others = [it for it in self._checkpoints() if not Path(it.path).samefile(path)]
        # The marks count only once the note names their checkpoints.
        _disk.make(current(self._series.folder))
        for it in others:
            it.mark.touch()
        _disk.sync(self._series.folder)
        abandoned = {Path(it.path).name: it.written_ns for it in others}
        self._series.write_note(path, self.state.global_step, abandoned)

    def set_initial_training_values(self, *arguments: Any, **named: Any) -> Any:
        values = super().set_initial_training_values(*arguments, **named)
        self._epoch_steps: int = values[1]
        return values

    def _init_training_state(
        self, max_steps: int, epoch_steps: int, epochs: int, resumed: str | None, *others: Any
    ) -> Any:
        """A resumed Trainer takes a step before it asks whether any is left."""
        place = super()._init_training_state(max_steps, epoch_steps, epochs, resumed, *others)
        if not resumed:
            return place
        end, patience = Path(resumed, _END), Path(resumed, _PATIENCE)
        has_stopped = self._spent_patience(int(patience.read_text()) if patience.exists() else 0)
        is_over = self.state.global_step >= max_steps or (end.exists() and has_stopped)
        if not (is_over or (end.exists() and int(end.read_text()) >= epochs)):
            return place
        self._unfinished = None if end.exists() else resumed
        return epochs, 0

    def _spent_patience(self, waited: int = 0) -> int:
        """The patience that has run out, or 0. By default Trainer restores no callback's count."""
        limits = (
            (max(it.early_stopping_patience, 1), max(it.early_stopping_patience_counter, waited))
            for it in self.callback_handler.callbacks
            if isinstance(it, EarlyStoppingCallback)
        )
        return max((limit for limit, count in limits if count >= limit), default=0)

    def _finalize_training(self, *arguments: Any, **named: Any) -> Any:
        if self._unfinished:
            self._load_rng_state(self._unfinished)
            self._save_series(epochs_run=0)
        return super()._finalize_training(*arguments, **named)

    def _maybe_log_save_evaluate(
        self, loss: Any, norm: Any, model: Any, trial: Any, epoch: int, *others: Any, **named: Any
    ) -> None:
        """Trainer calls this after each step, and once more after each epoch.

        A resumed Trainer takes all of a step's work for done, so a save follows the last such call.
        """
        super()._maybe_log_save_evaluate(loss, norm, model, trial, epoch, *others, **named)
        step, control = self.state.global_step, self.control
        is_epoch_over, self._seen_step = step == self._seen_step, step
        if not is_epoch_over:
            self._is_due |= step % self._memory_steps == 0
            if control.should_training_stop or control.should_epoch_stop:
                return
            if step % self._epoch_steps == 0:
                self._is_due |= self._own_step == step
                return
        elif control.should_training_stop or epoch + 1 >= self.state.num_train_epochs:
            self._save_series(epochs_run=0 if control.should_training_stop else epoch + 1)
        if self._is_due:
            self._save_series()

    def _save_checkpoint(self, model: Any, trial: Any, *arguments: Any, **named: Any) -> None:
        """One that is written again must not count meanwhile, once all ranks have come to write it."""
        self.accelerator.wait_for_everyone()
        if self.args.should_save:
            step = self.state.global_step
            folder = Path(self._get_output_dir(trial), f"checkpoint-{step}")
            (folder / TRAINER_STATE_NAME).unlink(missing_ok=True)
            for mark in current(folder.with_name("latest")).glob(f"{_LEFT}{step}.*"):
                mark.unlink(missing_ok=True)
        self.accelerator.wait_for_everyone()
        super()._save_checkpoint(model, trial, *arguments, **named)

    def _save_rng_state(self, output_dir: str) -> None:
        """Only Trainer's own checkpoints come here. None may count before every rank has its file."""
        super()._save_rng_state(output_dir)
        self._own_step = self.state.global_step
        self.accelerator.wait_for_everyone()

    def _save_series(self, epochs_run: int | None = None) -> None:
        """The end's save has ``epochs_run``, which is 0 if something else has ended the training."""
        files = {f"files.{self.args.process_index}": self._small_files(epochs_run)}
        self._series.save(state_of(*self._parts()) | files, disk=epochs_run is not None)
        self._is_due = False

    def _parts(self) -> tuple[torch.nn.Module, Any]:
        optimizer = self.optimizer
        while isinstance(optimizer, AcceleratedOptimizer):
            optimizer = optimizer.optimizer
        return self.model, optimizer

    def _small_files(self, epochs_run: int | None) -> tuple[tuple[str, bytes], ...]:
        self.store_flos()
        with tempfile.TemporaryDirectory() as folder:
            super()._save_rng_state(folder)
            self._save_scaler(folder)
            if self.args.process_index == 0:
                torch.save(self.lr_scheduler.state_dict(), Path(folder, SCHEDULER_NAME))
                callbacks = [*self.callback_handler.callbacks, self.control]
                exportable = [it for it in callbacks if isinstance(it, ExportableState)]
                state = TrainerState(**vars(self.state) | {"stateful_callbacks": exportable})
                state.save_to_json(Path(folder, TRAINER_STATE_NAME))
                if epochs_run is not None:
                    Path(folder, _END).write_text(str(epochs_run))
                    if patience := self._spent_patience():
                        Path(folder, _PATIENCE).write_text(str(patience))
            return tuple((it.name, it.read_bytes()) for it in Path(folder).iterdir())


def _is_abandoned(own: _Own, note: Note | None) -> bool:
    if not note or (name := Path(own.path).name) not in note.abandoned:
        return False
    return current(own.mark).exists() or note.abandoned[name] == own.written_ns
