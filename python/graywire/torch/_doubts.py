"""Attributes whose values were lost with a rank.

The loss is harmless if the taker writes such an attribute before it reads it, or makes the same again.
"""

import inspect
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, NamedTuple

from torch.nn import Module

from graywire.torch._marks import Key, Mark, Scan, Seen
from graywire.torch._state import STRUCTURE

_ABSENT: Any = object()
#: In place of a digest.
UNKNOWN = 1


@dataclass
class Doubt:
    #: What the attribute is known to have been. Its digest is `UNKNOWN` if even that was lost.
    mark: Mark
    #: What the taker had in its place, unless it has no such module.
    had: Seen | None
    #: Gives it its value, if that is known and is only withheld for one try.
    put: Callable[[], None] | None = None
    is_read: bool = False
    is_written: bool = False

    def is_anew(self, other: Mark) -> bool:
        """Whether the taker had no such layer, and another rank has just made one with the same value."""
        is_same = other.is_data and other.digest == self.mark.digest
        return self.had is None and other.changes == 1 and is_same


class Findings(NamedTuple):
    harmful: list[Key]
    #: Those that a try has needed and made, or has had to do without.
    remade: list[Key]
    overwritten: list[Key]


class Doubts:
    def __init__(self) -> None:
        self.open: dict[Key, Doubt] = {}
        self._spies: list[_Spy] = []

    def watch(self) -> None:
        self.unwatch()
        watched: dict[tuple[type, str], dict[int, Doubt]] = {}
        for key, doubt in self.open.items():
            if doubt.had and _is_watched(key):
                module = doubt.had.module
                watched.setdefault((type(module), key[2]), {})[id(module)] = doubt
        self._spies = [_Spy(*place, doubts) for place, doubts in watched.items()]

    def unwatch(self) -> None:
        while self._spies:
            self._spies.pop().remove()

    def roll_back(self) -> None:
        self.unwatch()
        for doubt in self.open.values():
            doubt.is_read = doubt.is_written = False

    def marks(self) -> dict[Key, Mark]:
        """What the record must go on saying, lest the next replacement be given a stand-in."""
        return {key: it.mark for key, it in self.open.items() if not it.is_written}

    def judge(self, now: Scan, has_run: bool, is_moving: Callable[[Key], bool]) -> Findings:
        found = Findings([], [], [])
        for key, doubt in self.open.items():
            is_read = doubt.is_read if doubt.had and _is_watched(key) else has_run
            is_same = (is_read or doubt.is_written) and _is_made_again(key, doubt, now.get(key))
            if (doubt.put and has_run) or (is_same and not is_moving(key)):
                found.remade.append(key)
            elif is_read:
                found.harmful.append(key)
            elif doubt.is_written:
                found.overwritten.append(key)
        return found

    def close(self, keys: list[Key]) -> None:
        if keys:
            self.open = {key: it for key, it in self.open.items() if key not in keys}
            self.watch()


def describe(key: Key, roots: Sequence[Module]) -> str:
    index, path, name, _ = key
    module = ".".join(filter(None, [type(roots[index]).__name__, path]))
    return f"the hooks or layers of {module}" if name == STRUCTURE else f"{module}.{name}"


def _is_watched(key: Key) -> bool:
    """PyTorch reaches hooks and buffers by other ways, so they count as read by every step."""
    return key[2] != STRUCTURE and not key[3]


def _is_made_again(key: Key, doubt: Doubt, now: Seen | None) -> bool:
    if key[3] or now is None or now.mark.digest != doubt.mark.digest:
        return False
    if not now.objects:
        return True
    # Such a digest is only of names, which the object that the script began with may share.
    is_new = doubt.had is None or now.objects != doubt.had.objects
    return is_new or (doubt.mark.is_scripts and now.mark.changes > 0)


class _Spy:
    """A descriptor that stands in a class for a while, and notes the first use of an attribute."""

    def __init__(self, kind: type, name: str, doubts: dict[int, Doubt]) -> None:
        self._kind, self._name, self._doubts = kind, name, doubts
        self._displaced = vars(kind).get(name, _ABSENT)
        default = inspect.getattr_static(kind, name, _ABSENT)
        self._default: Any = default._default if isinstance(default, _Spy) else default
        setattr(kind, name, self)

    def remove(self) -> None:
        delattr(self._kind, self._name)
        if self._displaced is not _ABSENT:
            setattr(self._kind, self._name, self._displaced)

    def __get__(self, module: Any, kind: type | None = None) -> Any:
        if doubt := self._doubts.get(id(module)):
            doubt.is_read |= not doubt.is_written
        is_own = module is not None and self._name in vars(module)
        if is_own and not inspect.isdatadescriptor(self._default):
            return vars(module)[self._name]
        if self._default is _ABSENT:
            raise AttributeError(self._name)
        bind = getattr(type(self._default), "__get__", None)
        return bind(self._default, module, kind) if bind else self._default

    def __set__(self, module: Any, value: Any) -> None:
        self._note_write(module)
        if hasattr(type(self._default), "__set__"):
            self._default.__set__(module, value)
        else:
            vars(module)[self._name] = value

    def __delete__(self, module: Any) -> None:
        self._note_write(module)
        if vars(module).pop(self._name, _ABSENT) is _ABSENT:
            raise AttributeError(self._name)

    def _note_write(self, module: Any) -> None:
        if doubt := self._doubts.get(id(module)):
            doubt.is_written |= not doubt.is_read
