"""Hugging Face's Trainer, with saves to the hosts' memory between its own checkpoints."""

import os
import tempfile
from pathlib import Path
from typing import Any

import torch
from torch.distributed.checkpoint.state_dict import get_state_dict, set_state_dict
from torch.distributed.tensor import DTensor
from transformers import Trainer, TrainerState
from transformers.trainer import SCHEDULER_NAME, TRAINER_STATE_NAME
from transformers.trainer_callback import ExportableState

from graywire.torch.checkpoint._series import Series, check_steps

__all__ = ["MemoryTrainer"]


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
        #: While a save is being resumed: where its small files are, as in a checkpoint of Trainer's.
        self._unpacked: str | None = None

    def train(self, resume_from_checkpoint: Any = None, *arguments: Any, **named: Any) -> Any:
        with tempfile.TemporaryDirectory() as folder:
            if resume_from_checkpoint is True:
                resume_from_checkpoint = self._furthest(folder)
            return super().train(resume_from_checkpoint, *arguments, **named)

    def _furthest(self, folder: str) -> str | None:
        # Trainer writes this file last, and a host may have been lost before.
        states = Path(self.args.output_dir).glob(f"checkpoint-*/{TRAINER_STATE_NAME}")
        ends = ((it.parent.name.removeprefix("checkpoint-"), str(it.parent)) for it in states)
        step, own = max(((int(n), it) for n, it in ends if n.isdecimal()), default=(0, None))
        if not self._series.reader.exists():
            return own
        key = f"files.{self.args.process_index}"
        saved = self._series.reader.read_metadata().state_dict_metadata
        # A job that has grown has ranks that saved no generators.
        lists = self._series.load(dict.fromkeys({"files.0", key} & saved.keys()))
        for name, data in (it for key in sorted(lists, reverse=True) for it in lists[key]):
            Path(folder, name).write_bytes(data)
        if TrainerState.load_from_json(Path(folder, TRAINER_STATE_NAME)).global_step < step:
            return own
        self._unpacked = folder
        return folder

    def _load_from_checkpoint(self, resume_from_checkpoint: str, model: Any = None) -> None:
        if resume_from_checkpoint != self._unpacked:
            super()._load_from_checkpoint(resume_from_checkpoint, model)

    def _load_optimizer_and_scheduler(self, checkpoint: str | None) -> None:
        if not checkpoint or checkpoint != self._unpacked:
            super()._load_optimizer_and_scheduler(checkpoint)
            return
        model, optimizer = self._parts()
        weights, moments = get_state_dict(model, optimizer)
        state = self._series.load_more({"model": weights, "optimizer": moments})
        set_state_dict(
            model, optimizer, model_state_dict=state["model"], optim_state_dict=state["optimizer"]
        )
        self.lr_scheduler.load_state_dict(torch.load(Path(checkpoint, SCHEDULER_NAME)))

    def _maybe_log_save_evaluate(self, *arguments: Any, **named: Any) -> None:
        """Trainer's own checkpoints come at the end of this too."""
        super()._maybe_log_save_evaluate(*arguments, **named)
        is_last = self.control.should_training_stop
        if is_last or self.state.global_step % self._memory_steps == 0:
            weights, moments = get_state_dict(*(parts := self._parts()))
            # Each replica may have other buffers, and Trainer saves the first one's.
            for name, it in parts[0].named_buffers() if self.args.process_index else ():
                if not isinstance(it, DTensor):
                    weights.pop(name, None)
            files = {f"files.{self.args.process_index}": self._small_files()}
            self._series.save({"model": weights, "optimizer": moments, **files}, disk=is_last)

    def _parts(self) -> tuple[torch.nn.Module, Any]:
        return self.model, getattr(self.optimizer, "optimizer", self.optimizer)

    def _small_files(self) -> tuple[tuple[str, bytes], ...]:
        self.store_flos()
        with tempfile.TemporaryDirectory() as folder:
            self._save_rng_state(folder)
            self._save_scaler(folder)
            if self.args.process_index == 0:
                torch.save(self.lr_scheduler.state_dict(), Path(folder, SCHEDULER_NAME))
                callbacks = [*self.callback_handler.callbacks, self.control]
                exportable = [it for it in callbacks if isinstance(it, ExportableState)]
                state = TrainerState(**vars(self.state) | {"stateful_callbacks": exportable})
                state.save_to_json(Path(folder, TRAINER_STATE_NAME))
            return tuple((it.name, it.read_bytes()) for it in Path(folder).iterdir())
