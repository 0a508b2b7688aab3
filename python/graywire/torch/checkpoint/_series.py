"""What the frameworks' classes share: one folder that is saved to again and again."""

import os
from typing import Any

import torch.distributed.checkpoint as dcp

from graywire import GraywireError
from graywire.torch.checkpoint._reader import Reader
from graywire.torch.checkpoint._writer import Writer


def check_steps(name: str, steps: int) -> int:
    if type(steps) is not int or steps < 1:
        raise ValueError(f"`{name}` must be a whole number of steps above zero, and not {steps!r}")
    return steps


class Series:
    def __init__(self, folder: str | os.PathLike[str], memory: str | os.PathLike[str]) -> None:
        self.folder, self.memory = folder, memory
        self.reader = Reader(folder, memory=memory)

    def save(self, state: dict[str, Any], disk: bool) -> None:
        dcp.save(state, storage_writer=Writer(self.folder, disk=disk, memory=self.memory))

    def load(self, state: dict[str, Any]) -> dict[str, Any]:
        dcp.load(state, storage_reader=self.reader)
        return state

    def load_more(self, state: dict[str, Any]) -> dict[str, Any]:
        """Of the save that was last loaded."""
        first = self.reader.save_id
        self.load(state)
        if self.reader.save_id != first:
            raise GraywireError(f"the last save of {self.folder} changed or was lost during a load")
        return state
