"""Walks over all that some objects can reach, and names what it finds."""

import collections
import hashlib
import types
from collections.abc import Container, Iterable
from typing import Any

from graywire.torch._train.parts import OPAQUE, Inspector, is_machinery, is_value
from graywire.torch._train.state import Unsaved

REMEDY = "or name it in `ignore` if no weight depends on it"
#: Each object that has been reached: its path, itself and its parts.
Views = list[tuple[str, Any, dict[Any, Any]]]

_FIXED = tuple, frozenset
#: A walk lists at most so many objects and parts.
_MOST_PARTS = 2**23
#: Tuples of tuples can have exponentially many paths. After so many repeats, each gets only one.
_MOST_REPEATS = 2**16
#: The paths along a linked list would take memory by the square of its length.
_LONGEST_PATH = 400


def walk(
    roots: dict[str, Any], seen: dict[int, Any], inspector: Inspector, ignored: Container[str]
) -> Views:
    """Breadth first. Raises `Unsaved` if there is more to list than `_MOST_PARTS`."""
    views, queue = [], collections.deque(roots.items())
    tuples: dict[int, bool] = {}
    room, repeats = _MOST_PARTS, _MOST_REPEATS
    while queue:
        path, it = queue.popleft()
        if is_value(it) or id(it) in seen or is_machinery(it) or path in ignored:
            continue
        if len(path) > _LONGEST_PATH:
            path = f"{path[:40]}...{digest(path)}...{path[-40:]}"
        if tuples.get(id(it)) and (repeats := repeats - 1) < 0:
            continue
        parts = inspector.parts(it)
        # A long tuple of values has one part, its digest, which still takes time to make.
        if (room := room - 1 - len(parts) - (len(it) // 64 if type(it) is tuple else 0)) < 0:
            raise Unsaved(
                f"the script can reach over {_MOST_PARTS:,} values, which is too many to watch. "
                f"`{path}` is among them. Keep such data in arrays, {REMEDY}"
            )
        more = [(path_of(path, key), x) for key, x in parts.items() if not is_value(x)]
        # A tuple is as good as its copy, so it is listed wherever it is held. One that has
        # attributes can change, and can hold itself.
        if isinstance(it, _FIXED) and not getattr(it, "__dict__", None):
            tuples[id(it)] = any(isinstance(x, _FIXED) for _, x in more)
        else:
            seen[id(it)] = it
        views.append((path, it, parts))
        # A table that was filled from a set has another order in each process, but a path may not.
        if not inspector.is_inside and is_table(it):
            more.sort(key=lambda it: it[0])
        queue.extend(more)
    return views


def reach(roots: Iterable[Any], views: Views) -> Views:
    """Those of the views that the roots lead to."""
    left, found, queue = {id(it[1]): it for it in views}, [], list(roots)
    for it in queue:
        if view := left.pop(id(it), None):
            found.append(view)
            queue += view[2].values()
    return found


def is_table(it: Any) -> bool:
    kinds = dict, collections.OrderedDict, collections.defaultdict, collections.Counter
    return type(it) in kinds and len(it) > 1 and set(map(type, it)) == {str}


def path_of(path: str, key: Any) -> str:
    """As a script would spell it. A function's variables, whose keys begin with ``$``, stand alone."""
    if isinstance(key, str) and key.startswith("$"):
        return key[1:]
    is_silent = key is OPAQUE or key in ("_modules", "_parameters", "_buffers", "<data>")
    return path if is_silent else f"{path}.{key}"


def last_name(path: str) -> str:
    """A path may end in indices."""
    return next((it for it in reversed(path.split(".")) if it.isidentifier()), path)


def text_of(code: Any) -> str:
    if isinstance(code, types.CodeType):
        return repr((code.co_code, code.co_names, [*map(text_of, code.co_consts)]))
    return repr(sorted(map(repr, code)) if isinstance(code, frozenset) else code)


def values(views: Views) -> list[tuple[str, str]]:
    parts = ((path, *item) for path, _, parts in views for item in parts.items())
    return [(path_of(path, key), repr(it)) for path, key, it in parts if is_value(it)]


def by_path(found: Iterable[tuple[str, str]], ignored: Container[str]) -> dict[str, str]:
    """Several values may have one path, such as a tensor's identity and its data."""
    lists = collections.defaultdict(list)
    for path, value in found:
        lists[path].append(value)
    return {path: repr(value) for path, value in lists.items() if path not in ignored}


def unseen(path: str, it: Any, code: str | None) -> str:
    if code:
        return f"{code} whose state cannot be seen. If it keeps none, put that name in `ignore`"
    return (
        f"`{path}` is a {type(it).__name__}, whose state cannot be seen. Use an object with a "
        f"`state_dict` in its place, such as torchdata's StatefulDataLoader, {REMEDY}"
    )


def digest(text: str) -> str:
    return hashlib.blake2b(text.encode(errors="backslashreplace"), digest_size=12).hexdigest()
