"""The variables that hold nothing until a step puts a declared loader's iterator in them."""

import types
from typing import Any

from graywire.torch._train.paths import Views, path_of


class Slots:
    def __init__(self, views: Views, loaders: dict[str, Any]) -> None:
        self._loaders = loaders
        #: Each is a cell's contents or an object's attribute.
        self._slots: dict[tuple[str, str], tuple[Any, str]] = {}
        for path, it, parts in views if loaders else ():
            for key in (key for key, part in parts.items() if part is None):
                if slot := slot_of(it, key):
                    self._slots[path, path_of(path, key)] = slot

    def save(self) -> dict[tuple[str, str], str]:
        loaders = self._loaders.items()
        names = {id(it._iterator): name for name, it in loaders if it._iterator is not None}
        held = ((key, id(getattr(*it, None))) for key, it in self._slots.items())
        return {key: names[it] for key, it in held if it in names}

    def load(self, saved: dict[tuple[str, str], str]) -> None:
        for key, name in saved.items():
            setattr(*self._slots[key], self._loaders[name]._iterator)


def slot_of(it: Any, key: Any) -> tuple[Any, str] | None:
    if type(it) is types.FunctionType:
        cells = zip(it.__code__.co_freevars, it.__closure__ or (), strict=True)
        return next(((cell, "cell_contents") for name, cell in cells if key == f"${name}"), None)
    return (it, key) if type(it).__dictoffset__ and key in getattr(it, "__dict__", ()) else None
