"""Lightning's DDP, with saves to the hosts' memory beside its own checkpoints."""

import copy
import io
import os
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import torch
from lightning.pytorch.callbacks import Checkpoint
from lightning.pytorch.strategies import DDPStrategy

from graywire.torch.checkpoint import _disk
from graywire.torch.checkpoint._series import Series, check_steps

__all__ = ["MemoryStrategy"]

#: All of a checkpoint but its weights and moments, which have only their shapes there.
_REST = "rest"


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
        self._folder = _disk.folder_of(folder)
        self._series = Series(self._folder, memory)
        steps = check_steps("memory_steps", memory_steps), check_steps("disk_steps", disk_steps)
        self._saver = _Saver(self._folder, *steps)

    @property
    def ckpt_path(self) -> Path | None:
        """The folder, if it has a checkpoint."""
        return self._folder if _disk.look(self._folder).on_disk else None

    def setup(self, trainer: Any) -> None:
        super().setup(trainer)
        if not any(isinstance(it, _Saver) for it in trainer.callbacks):
            trainer.callbacks.append(self._saver)

    def save_checkpoint(
        self, checkpoint: dict[str, Any], filepath: Any, storage_options: Any = None
    ) -> None:
        if Path(filepath).absolute() != self._folder:
            super().save_checkpoint(checkpoint, filepath, storage_options)
            return
        rest, state = _with_own_tables(checkpoint), dict[str, Any]()
        buffers = self.lightning_module.named_buffers(remove_duplicate=False)
        # Each replica may have other buffers, and Lightning saves the first one's.
        others = set() if self.is_global_zero else {f"state_dict.{name}" for name, _ in buffers}
        for name, table, key in _places(rest):
            state |= {} if name in others else {name: table[key]}
            table[key] = torch.empty_like(table[key], device="meta")
        if self.is_global_zero:
            torch.save(rest, file := io.BytesIO())
            state[_REST] = file.getvalue()
        self._series.save(state, **storage_options or {"disk": True})

    def load_checkpoint(self, checkpoint_path: Any, weights_only: bool | None = None) -> Any:
        if Path(checkpoint_path).absolute() != self._folder:
            return super().load_checkpoint(checkpoint_path, weights_only)
        file = io.BytesIO(self._series.load({_REST: b""})[_REST])
        checkpoint, state = torch.load(file, "cpu", weights_only=weights_only), {}
        for name, table, key in _places(checkpoint):
            state[name] = table[key] = torch.empty_like(table[key], device="cpu")
        self._series.load_more(state)
        return checkpoint


class _Saver(Checkpoint):  # type: ignore[misc]
    def __init__(self, folder: Path, memory_steps: int, disk_steps: int) -> None:
        self._folder, self._memory_steps, self._disk_steps = folder, memory_steps, disk_steps
        self._step = 0

    def on_train_start(self, trainer: Any, module: Any) -> None:
        self._step = trainer.global_step

    def on_train_batch_end(self, trainer: Any, *_: Any) -> None:
        # A batch makes no step while gradients accumulate, and one for each optimizer otherwise.
        last, self._step = self._step, trainer.global_step
        disk = last // self._disk_steps < self._step // self._disk_steps
        if disk or last // self._memory_steps < self._step // self._memory_steps:
            trainer.save_checkpoint(self._folder, False, storage_options={"disk": disk})

    def on_train_end(self, trainer: Any, module: Any) -> None:
        trainer.save_checkpoint(self._folder, False)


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
            if type(it) is torch.Tensor and it.layout == torch.strided and not it.is_quantized:
                yield f"{prefix}.{key}", table, key
