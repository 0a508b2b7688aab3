"""Notes the values in declared objects, and later puts them back for a moment.

No `state_dict` is asked for, since that may make collective calls, and a load may be right only
once. Attributes are read and written directly, and whatever cannot be noted is left as it is.
"""

import collections
import contextlib
import enum
import functools
import os
import types
from collections.abc import Container, Iterable
from typing import Any

import numpy as np
import torch

from graywire.torch._train import chance
from graywire.torch._train.callbacks import is_foreign

#: An object may hold a whole data set, and each snapshot has up to three images for a loader.
_MOST_BYTES, _MOST_PARTS = 2**24, 2**14
_VALUES = type(None), int, float, complex, str, bytes, range, np.generic, torch.dtype, os.PathLike
_SEQUENCES = {it.__name__: it for it in (list, collections.deque, tuple, set)}
#: Other objects of trusted libraries may be in use by their threads.
_OPEN = (
    *(types.SimpleNamespace, torch.nn.Module, torch.optim.Optimizer, torch.utils.data.Dataset),
    torch.optim.lr_scheduler.LRScheduler,
)

#: A value, or a pair of a kind and its contents.
Image = Any


class Images:
    def __init__(
        self,
        roots: list[tuple[str, Any]],
        constants: dict[str, Any],
        saved: dict[int, Any],
        ignored: Container[int | str],
    ) -> None:
        """Of a root whose id is in ``saved``, only those attributes change.

        ``ignored`` has ids and paths.
        """
        self._roots, self._constants, self._saved, self._ignored = roots, constants, saved, ignored
        self._names = {id(it): path for path, it in constants.items()}
        #: An object that is held twice is known by its first path.
        self._seen: dict[int, str | None] = {}
        self._shown: dict[str, Any] = {}
        self._bytes = self._parts = 0

    def take(self, spared: Iterable[Any]) -> list[Image]:
        self._seen = dict.fromkeys(map(id, spared))
        self._bytes, self._parts = _MOST_BYTES, _MOST_PARTS
        return [self._contents(*it) for it in self._roots]

    def show(self, images: list[Image], undo: contextlib.ExitStack) -> None:
        """``undo`` also takes back whatever else is done to those values meanwhile."""
        self._shown = dict(self._constants)
        for (path, it), image in zip(self._roots, images, strict=True):
            self._show(path, it, image, undo)
        self._shown = {}

    def _take(self, path: str, it: Any) -> Image:
        if _is_value(it) and path not in self._ignored:
            return it
        return ("same", self._names[id(it)]) if id(it) in self._names else self._contents(path, it)

    def _contents(self, path: str, it: Any) -> Image:
        kind = type(it)
        if id(it) in self._seen or id(it) in self._ignored or path in self._ignored:
            return "same", self._seen.get(id(it))
        self._seen |= {} if kind is tuple else {id(it): path}
        if kind in chance.GENERATORS:
            return "generator", chance.state_of(it)
        if _is_data(it):
            if it.nbytes > self._bytes // 2:
                return "same", None
            self._bytes -= it.nbytes
            return "data", _copy(it)
        if kind in _SEQUENCES.values() or issubclass(kind, dict):
            has_keys = issubclass(kind, dict | set)
            if len(it) > self._parts // 2 or (has_keys and not all(map(_is_value, it))):
                return "same", None
            self._parts -= len(it)
            if issubclass(kind, dict):
                return "dict", self._each(path, it.items())
            members = sorted(it, key=repr) if kind is set else it
            return kind.__name__, [*self._each(path, enumerate(members)).values()]
        if not _is_open(it):
            return "same", None
        wanted = self._saved.get(id(it), own := _attributes(it))
        return "object", self._each(path, (x for x in own.items() if x[0] in wanted))

    def _each(self, path: str, items: Iterable[tuple[Any, Any]]) -> dict[Any, Image]:
        return {key: self._take(f"{path}.{key}", it) for key, it in list(items)}

    def _show(self, path: str, it: Any, image: Image, undo: contextlib.ExitStack) -> Any:
        self._shown[path] = shown = self._filled(path, it, image, undo)
        return shown

    def _filled(self, path: str, it: Any, image: Image, undo: contextlib.ExitStack) -> Any:
        """Gives what is to stand in its place: the same object, if that can hold the image."""
        match image:
            case "same", name:
                return self._shown.get(name, it)
            case "generator", state if type(it) in chance.GENERATORS:
                undo.callback(chance.put, it, chance.state_of(it))
                chance.put(it, state)
            case "data", data:
                if not _is_data(it) or (it.shape, str(it.dtype)) != (data.shape, str(data.dtype)):
                    return data
                undo.callback(_fill, it, _copy(it))
                _fill(it, data)
            case "object", parts if _is_open(it):
                own = _attributes(it)
                for key, part in parts.items():
                    shown = self._show(f"{path}.{key}", own.get(key), part, undo)
                    undo.callback(_set, it, key, *([own[key]] if key in own else []))
                    _set(it, key, shown)
            case "dict", parts:
                it = it if isinstance(it, dict) else {}
                items = {k: self._show(f"{path}.{k}", it.get(k), x, undo) for k, x in parts.items()}
                _refill(it, items, undo)
            case name, parts if name in _SEQUENCES:
                it = it if type(it) is _SEQUENCES[name] else _SEQUENCES[name]()
                held = dict(enumerate(it))
                members = [
                    self._show(f"{path}.{at}", held.get(at), x, undo) for at, x in enumerate(parts)
                ]
                if name == "tuple":
                    return tuple(members)
                _refill(it, members, undo)
            case _ if _is_value(image):
                return image
        return it


def _is_value(it: Any) -> bool:
    """A script's own subclass may not be fit to pickle."""
    return issubclass(type(it), _VALUES) and not is_foreign(it)


def _is_data(it: Any) -> bool:
    """Workers see shared memory as it is now, and a GPU's not at all."""
    if type(it) is np.ndarray:
        is_private = it.base is None or _is_data(it.base)
        return is_private and it.flags.writeable and not it.dtype.hasobject
    if type(it) not in (torch.Tensor, torch.nn.Parameter) or it.layout != torch.strided:
        return False
    is_private = it.is_cpu and not (it.is_shared() or it.is_inference() or it.is_nested)
    # FSDP2 frees the memory of a parameter that it has gathered.
    return bool(is_private and all(it.stride()) and it.untyped_storage().nbytes())


def _is_open(it: Any) -> bool:
    if issubclass(type(it), type | types.FunctionType | types.MethodType | enum.Enum):
        return False
    return issubclass(type(it), _OPEN) or is_foreign(it)


def _copy(it: Any) -> Any:
    return it.copy() if type(it) is np.ndarray else it.detach().clone()


def _fill(it: Any, data: Any) -> None:
    (it if type(it) is np.ndarray else it.data)[...] = data


def _refill(it: Any, members: Any, undo: contextlib.ExitStack) -> None:
    def put(wanted: Any) -> None:
        it.clear()
        it.update(wanted) if isinstance(it, dict | set) else it.extend(wanted)

    undo.callback(put, dict(it) if isinstance(it, dict) else list(it))
    put(members)


@functools.lru_cache(1024)
def slots_of(kind: Any) -> dict[str, Any]:
    items = (x for base in kind.__mro__ if "__slots__" in vars(base) for x in vars(base).items())
    return {name: x for name, x in items if isinstance(x, types.MemberDescriptorType)}


def _attributes(it: Any) -> dict[str, Any]:
    found = dict(getattr(it, "__dict__", ()))
    for name, slot in slots_of(type(it)).items():  # type: ignore[arg-type]
        with contextlib.suppress(AttributeError):
            found[name] = slot.__get__(it)
    return found


def _set(it: Any, name: str, *value: Any) -> None:
    """With no value it deletes the attribute. None of the script's code runs."""
    if slot := slots_of(type(it)).get(name):  # type: ignore[arg-type]
        slot.__set__(it, *value) if value else slot.__delete__(it)
    elif value:
        vars(it)[name] = value[0]
    else:
        vars(it).pop(name, None)
