"""`start` may give the state parts of a checkpoint that the script has read before `train`.

An optimizer keeps the very tensors that it has loaded, and steps change them. So the checkpoint gets
copies in their places, and stays sealed for a later return to `start`. What trains is not touched.
"""

import collections
import copy
from typing import Any

import numpy as np
import torch

from graywire.torch._train.paths import path_of, reach, walk
from graywire.torch._train.seal import Seal

_TABLES = dict, collections.OrderedDict, collections.Counter, list


def part(run: Any, seal: Seal, held: list[Any]) -> bool:
    """``held`` is what the state has come to hold. Returns whether any of that was sealed."""
    outer = seal.outer
    assert outer
    start = getattr(run.start, "__func__", run.start)
    views = [it for it in outer.views + seal.views if it[1] is not start]
    # A step that reads the checkpoint would see it change in a plain loop.
    read = {id(it) for _, it, _ in reach([run.step, *run.state.values()], views)}
    unread = [it for it in outer.made if id(it[1]) not in read]
    data = [it for it in unread if _is_data(it[1])]
    taken = {id(it) for _, it, _ in reach(held, data)}
    if not taken or seal.broken():
        return False
    kept, copies = [it for it in outer.made if id(it[1]) not in taken], dict[int, Any]()
    places = [(*view, key) for view in kept for key, it in view[2].items() if id(it) in taken]
    if not all(type(it) in _TABLES and _has(it, key, parts[key]) for _, it, parts, key in places):
        return False
    roots = {}
    for path, it, parts, key in places:
        roots[path_of(path, key)] = it[key] = parts[key] = copy.deepcopy(it[key], copies)
    new = walk(roots, outer.seen, outer.inspector, outer.names)
    outer.views = [it for it in outer.views if id(it[1]) not in taken] + new
    outer.made = kept + new
    for it in outer, seal:
        it.seen = {key: x for key, x in (it.seen | outer.seen).items() if key not in taken}
    return True


def _is_data(it: Any) -> bool:
    return type(it) in (*_TABLES, np.ndarray) or (type(it) is torch.Tensor and it.is_leaf)


def _has(table: Any, key: Any, part: Any) -> bool:
    return (table[key] if type(table) is list else table.get(key)) is part
