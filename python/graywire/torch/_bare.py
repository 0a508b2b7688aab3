"""Objects that are no more than their fields, such as a meter or a configuration."""

from collections import Counter, OrderedDict, defaultdict, deque
from types import SimpleNamespace
from typing import Any

import numpy as np
import torch
from torch.nn import Module

from graywire.torch._state import is_plain_tensor

#: An object that holds more items, or about a megabyte of tensors, may be a whole data set.
_MOST_ITEMS = 10_000
_MOST_GROWTH = 1000
_ITEM_BYTES = 128
_SCALARS = {
    type(None),
    bool,
    int,
    float,
    complex,
    str,
    bytes,
    torch.dtype,
    torch.device,
    torch.Size,
}
_SEQUENCES = {list, tuple, set, frozenset, deque}
_MAPPINGS = {dict, OrderedDict, defaultdict, Counter}
#: The identities of the last objects that were bare. One that grows stays so, as a meter may.
_met: dict[int, None] = {}


class _Empty:
    pass


def is_bare(value: Any) -> bool:
    """Whether it is small, and holds only data. To roll back a part of anything else could break it."""
    if not _has_only_fields(value):
        return False
    walked: set[int] = set()
    waiting, room = [value], _MOST_ITEMS * (_MOST_GROWTH if id(value) in _met else 1)
    while waiting and room >= 0:
        item = waiting.pop()
        if type(item) in _SCALARS or isinstance(item, np.number | np.bool_):
            continue
        if is_plain_tensor(item) or type(item) is np.ndarray:
            room -= item.nbytes // _ITEM_BYTES
            continue
        if id(item) in walked:
            continue
        walked.add(id(item))
        if _has_only_fields(item):
            item = vars(item)
        if type(item) not in _SEQUENCES | _MAPPINGS:
            return False
        if (room := room - len(item)) >= 0:
            waiting += list(item.values() if isinstance(item, dict) else item)
    if room >= 0:
        _met[id(value)] = _met.pop(id(value), None)
        if len(_met) > _MOST_ITEMS:
            del _met[next(iter(_met))]
    return room >= 0


def _has_only_fields(value: Any) -> bool:
    """It has no state in C or in slots, and no way of its own to be pickled or to end."""
    kind: Any = type(value)
    if kind is SimpleNamespace:
        return True
    return (
        (kind.__basicsize__, kind.__dictoffset__) == (_Empty.__basicsize__, _Empty.__dictoffset__)
        and (kind.__reduce_ex__, kind.__reduce__) == (object.__reduce_ex__, object.__reduce__)
        and not (issubclass(kind, Module) or hasattr(kind, "__del__"))
    )
