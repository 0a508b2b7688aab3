"""Lightning's DDP, with saves to the hosts' memory beside its own checkpoints."""

import copy
import functools
import io
import os
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import torch
from lightning.fabric.utilities.cloud_io import get_filesystem
from lightning.fabric.utilities.data import _set_sampler_epoch
from lightning.pytorch.callbacks import Callback, ModelCheckpoint
from lightning.pytorch.strategies import DDPStrategy

from graywire.torch.checkpoint import _disk
from graywire.torch.checkpoint._paths import current
from graywire.torch.checkpoint._ranks import Ranks
from graywire.torch.checkpoint._series import Note, Series, check_steps
from graywire.torch.checkpoint._state import is_plain, shared_by_replicas

__all__ = ["MemoryStrategy"]

#: All of a checkpoint but its weights and moments, which have only their shapes there.
_REST = "rest"
#: In a save's checkpoint, what `_Saver` needs in order to go on from there.
_PLACE = "graywire"


class MemoryStrategy(DDPStrategy):  # type: ignore[misc]
    """Saves ``folder`` to memory every ``memory_steps``, and to disk every ``disk_steps`` and at the end.

    Give :attr:`ckpt_path` to ``fit``. Other arguments are ``DDPStrategy``'s.
    """

    def __init__(
        self,
        folder: str | os.PathLike[str],
        *,
        memory_steps: int = 10,
        disk_steps: int = 500,
        memory: str | os.PathLike[str] = "/dev/shm",
        **named: Any,
    ) -> None:
        super().__init__(**named)
        self._series = Series(folder, memory)
        steps = check_steps("memory_steps", memory_steps), check_steps("disk_steps", disk_steps)
        self._saver = _Saver(self._series, *steps)

    @property
    def ckpt_path(self) -> Path | None:
        """The folder, if it has a checkpoint or names one of Lightning's own."""
        folder = self._series.folder
        if _disk.exists(folder):
            return folder
        note = self._usable_note()
        return folder if note and note.covers(None) and self._is_further(note, 0) else None

    def setup(self, trainer: Any) -> None:
        super().setup(trainer)
        if trainer.state.fn == "fit" and not trainer.fast_dev_run:
            self._saver.attach(trainer)

    def teardown(self) -> None:
        self._saver.detach()
        super().teardown()

    def on_train_end(self) -> None:
        """This follows the callbacks' hook and the module's, which may yet change the weights."""
        super().on_train_end()
        self._saver.end()

    def save_checkpoint(
        self, checkpoint: dict[str, Any], filepath: Any, storage_options: Any = None
    ) -> None:
        if Path(filepath).absolute() != self._series.folder:
            super().save_checkpoint(checkpoint, filepath, storage_options)
            self._saver.note_own(filepath, checkpoint)
            return
        options = storage_options or {}
        rest, state = _with_own_tables(checkpoint), dict[str, Any]()
        rest[_PLACE] = options.get("place", {})
        # Each replica may have other buffers, and Lightning saves the first one's.
        is_shared = shared_by_replicas(self.lightning_module)
        for name, table, key in _places(rest):
            if self.is_global_zero or table is not rest["state_dict"] or is_shared(table[key]):
                state[name] = table[key]
            table[key] = torch.empty_like(table[key], device="meta")
        if self.is_global_zero:
            torch.save(rest, file := io.BytesIO())
            state[_REST] = file.getvalue()
        self._series.save(state, options.get("disk", True))

    def load_checkpoint(self, checkpoint_path: Any, weights_only: bool | None = None) -> Any:
        series = self._series
        if Path(checkpoint_path).absolute() != series.folder:
            return super().load_checkpoint(checkpoint_path, weights_only)
        saved, note = series.find(), Ranks(None).broadcast(self._usable_note)
        note = note if note and note.covers(saved) else None
        series.is_foreign, self._saver.place = bool(note and note.is_origin), {}
        if saved and not series.is_foreign:
            file = io.BytesIO(saved.load({_REST: b""})[_REST])
            checkpoint, state = torch.load(file, "cpu", weights_only=weights_only), {}
            if not (note and self._is_further(note, checkpoint["global_step"])):
                for name, table, key in _places(checkpoint):
                    state[name] = table[key] = torch.empty_like(table[key], device="cpu")
                saved.load(state)
                self._saver.place = checkpoint.pop(_PLACE, {})
                return checkpoint
        if not (note and note.path):
            raise FileNotFoundError(f"there is no checkpoint in {series.folder}")
        return super().load_checkpoint(_current(note.path), weights_only)

    def _usable_note(self) -> Note | None:
        """If a run's origin is gone, the load must fail: the folder's save is another run's."""
        note = self._series.read_note()
        if note and note.path and (note.is_origin or _exists(note.path)):
            return note
        return None

    def _is_further(self, note: Note, step: int) -> bool:
        """Lightning's own are made amid a step's hooks, and a restart leaves out the rest of those.

        So it is worth a few steps to go on from a save. Slurm's requeue may leave no time for them.
        """
        is_requeue = Path(note.path or "").name.startswith("hpc_ckpt_")
        slack = 0 if is_requeue else 2 * self._saver.memory_steps
        return note.is_origin or note.step > step + slack


class _Saver(Callback):  # type: ignore[misc]
    """Saves where Lightning itself stops for a SIGTERM: when all of a batch's work is done, or an epoch's.

    No hook comes that late, so this follows the two loops' `on_advance_end`.
    """

    def __init__(self, series: Series, memory_steps: int, disk_steps: int) -> None:
        self._series, self.memory_steps, self._disk_steps = series, memory_steps, disk_steps
        #: Of the save that was loaded.
        self.place: dict[str, Any] = {}
        self._trainer: Any = None
        self._origin: str | None = None
        #: The last whole checkpoint of Lightning's own, and its step.
        self._own: tuple[str | None, int] = None, 0
        #: The steps of all that it has written since the last save to disk.
        self._written: dict[str, int] = {}
        #: Those of them that an earlier job wrote, beyond the step from which this one went on.
        self._ahead: set[str] = set()
        self._patched: list[tuple[Any, str]] = []
        self._saved_step = self._seen_step = 0
        self._has_started = self._has_run_batch = self._is_own_later = False

    def attach(self, trainer: Any) -> None:
        self.detach()
        self._trainer, self._has_started, path = trainer, False, trainer.ckpt_path
        is_resumed = path and Path(path).absolute() == self._series.folder
        self._origin = None if is_resumed or not path else _lasting(path)
        if not is_resumed:
            self.place, self._series.is_foreign = {}, bool(path)
        trainer.callbacks = [*(it for it in trainer.callbacks if not isinstance(it, _Saver)), self]
        self._wrap(trainer.fit_loop, "on_advance_end", self._end_epoch)
        self._wrap(trainer.fit_loop.epoch_loop, "on_advance_end", self._end_batch)
        self._wrap(trainer.fit_loop, "_load_combined_loader_states", self._place_loaders)
        for it in trainer.callbacks:
            if isinstance(it, ModelCheckpoint):
                self._wrap(it, "file_exists", self._is_taken)
        if self.place.get("stopped_within") == (trainer.max_epochs, trainer.max_steps):
            trainer.should_stop = True

    def _wrap(self, owner: Any, name: str, wrapper: Callable[..., Any]) -> None:
        setattr(owner, name, functools.partial(wrapper, getattr(owner, name)))
        self._patched.append((owner, name))

    def detach(self) -> None:
        while self._patched:
            delattr(*self._patched.pop())
        self._trainer = None

    @property
    def _is_training(self) -> bool:
        """Lightning's tuners run the same loops, but without the callbacks."""
        return bool(self._trainer and self._has_started and self in self._trainer.callbacks)

    def on_train_start(self, trainer: Any, module: Any) -> None:
        if trainer is not self._trainer:
            return
        self._saved_step = self._seen_step = step = trainer.global_step
        self._has_started, self._has_run_batch, self._is_own_later = True, False, False
        note = Ranks(None).broadcast(lambda: self._first_note(step))
        self._own, self._written = (note.path, note.step), dict(note.abandoned)
        self._ahead = {path for path, its_step in self._written.items() if its_step > step}
        device = trainer.strategy.root_device
        metrics = {name: it.to(device) for name, it in self.place.get("metrics", {}).items()}
        trainer._logger_connector._callback_metrics.update(metrics)
        if self.place.get("is_between_epochs"):
            # Under `max_steps` Lightning would take the epoch for unfinished, and count it twice.
            batches = trainer.fit_loop.epoch_loop
            for loop in trainer.fit_loop, batches, batches.val_loop:
                loop.on_iteration_done()

    def _first_note(self, step: int) -> Note:
        series = self._series
        if self._origin:
            series.write_note(self._origin, step)
        note, saves = series.read_note(), series.saves()
        is_same_run = self._trainer.ckpt_path or saves == [None]
        if note and is_same_run and any(it in note.saves for it in saves):
            return note
        return Note(saves, None, 0, False, {})

    def _place_loaders(self, original: Callable[[], None]) -> None:
        """Lightning tells samplers their epoch only after a resumed loader may have drawn its order."""
        loop = self._trainer.fit_loop
        for it in loop._combined_loader.flattened:
            _set_sampler_epoch(it, loop.epoch_progress.current.processed)
        original()

    def _is_taken(self, original: Callable[..., bool], path: Any, *others: Any) -> bool:
        """A step that is run again replaces its own file. Another name would leave `last.ckpt` stale."""
        return original(path, *others) and _lasting(path) not in self._ahead

    def on_train_batch_end(self, *_: Any) -> None:
        self._has_run_batch = True

    def note_own(self, path: Any, checkpoint: dict[str, Any]) -> None:
        """This may run in a signal's handler, or on one rank alone."""
        if self._is_training:
            # All ranks must save together, and only `trainer.save_checkpoint` is called by all.
            self._is_own_later |= "pytorch-lightning_version" in checkpoint
            path, step = _lasting(path), self._trainer.global_step
            is_whole = "optimizer_states" in checkpoint
            self._written[path], self._own = step, (path, step) if is_whole else self._own
            self._ahead.discard(path)
            if self._trainer.is_global_zero:
                self._series.write_note(*self._own, self._written)

    def _end_batch(self, original: Callable[..., None], *arguments: Any) -> None:
        trainer, loop = self._trainer, self._trainer.fit_loop.epoch_loop
        if self._is_training and self.place and loop._skip_next_val:
            # Lightning comes here once more for the batch after which it had validated and saved.
            loop._skip_next_val = False
            return
        original(*arguments)
        # A batch makes no step while gradients accumulate, and one for each optimizer otherwise.
        has_stepped, self._seen_step = trainer.global_step != self._seen_step, trainer.global_step
        if has_stepped and not (loop._is_training_done or self._is_stopping):
            self._save_if_due(is_between_epochs=False)

    def _end_epoch(self, original: Callable[[], None]) -> None:
        trainer, loop = self._trainer, self._trainer.fit_loop
        if self._is_training and self._has_run_batch:
            # Otherwise Lightning leaves out this epoch's step of a `ReduceLROnPlateau`.
            loop._restarting = False
        original()
        is_over = 0 <= trainer.max_steps <= trainer.global_step or self._is_stopping
        is_over |= 0 <= trainer.max_epochs <= trainer.current_epoch
        # Lightning gives a loader its state back only within an epoch.
        waits = trainer.num_training_batches > trainer.accumulate_grad_batches and any(
            hasattr(it, "state_dict") for it in loop._combined_loader.flattened
        )
        if not (is_over or waits):
            self._save_if_due(is_between_epochs=True)

    @property
    def _is_stopping(self) -> bool:
        return bool(self._trainer.should_stop and self._trainer.fit_loop._can_stop_early)

    def _save_if_due(self, is_between_epochs: bool) -> None:
        if not self._is_training:
            return
        last, step = self._saved_step, self._trainer.global_step
        disk = last // self._disk_steps < step // self._disk_steps
        if disk or self._is_own_later or last // self.memory_steps < step // self.memory_steps:
            self._save(disk, is_between_epochs)

    def end(self) -> None:
        if self._is_training:
            self._save(disk=True, is_between_epochs=False)

    def on_fit_end(self, trainer: Any, module: Any) -> None:
        """A run that was resumed with no step left calls none of the other hooks."""
        folder = self._series.folder
        if self._has_started or trainer.fast_dev_run or trainer.ckpt_path is None:
            return
        is_resumed = Path(trainer.ckpt_path).absolute() == folder
        if is_resumed and Ranks(None).broadcast(lambda: bool(_disk.look(folder).later)):
            trainer.save_checkpoint(folder, False, storage_options={"place": self.place})

    def _save(self, disk: bool, is_between_epochs: bool) -> None:
        trainer = self._trainer
        # Schedulers and callbacks may yet ask for those of a validation that will not be run again.
        metrics = dict(trainer._logger_connector._callback_metrics)
        metrics = {name: it for name, it in metrics.items() if is_plain(it)}
        place: dict[str, Any] = {"is_between_epochs": is_between_epochs, "metrics": metrics}
        reasons = (getattr(it, "stopping_reason_message", None) for it in trainer.callbacks)
        if trainer.should_stop and any(reasons):
            place["stopped_within"] = trainer.max_epochs, trainer.max_steps
        self._saved_step, self._is_own_later = trainer.global_step, False
        if disk:
            self._written = {it: self._written[it] for it in self._ahead}
        options = {"disk": disk, "place": place}
        trainer.save_checkpoint(self._series.folder, False, storage_options=options)


def _current(path: str) -> str:
    return path if "://" in path else str(current(Path(path)))


def _exists(path: str) -> bool:
    return bool(get_filesystem(path).exists(_current(path)))


def _lasting(path: Any) -> str:
    return str(path) if "://" in str(path) else os.path.abspath(path)


def _with_own_tables(checkpoint: dict[str, Any]) -> dict[str, Any]:
    """An optimizer's `state_dict` has its living tables."""
    optimizers = [
        it | {"state": {key: copy.copy(x) for key, x in it["state"].items()}}
        if "state" in it
        else it
        for it in checkpoint.get("optimizer_states", ())
    ]
    own = {"state_dict": copy.copy(checkpoint["state_dict"]), "optimizer_states": optimizers}
    return checkpoint | {key: it for key, it in own.items() if key in checkpoint}


def _places(checkpoint: dict[str, Any]) -> Iterator[tuple[str, dict[Any, Any], Any]]:
    """For each weight and moment: its name in the folder, its table, and its key there."""
    tables = {"state_dict": checkpoint["state_dict"]}
    for at, it in enumerate(checkpoint.get("optimizer_states", ())):
        tables |= {f"optimizer_states.{at}.{key}": x for key, x in it.get("state", {}).items()}
    for prefix, table in tables.items():
        for key, it in table.items() if isinstance(table, dict) else ():
            if is_plain(it):
                yield f"{prefix}.{key}", table, key
