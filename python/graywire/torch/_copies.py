"""Refuses memory that is in open calls of two streams, if the extension module cannot see it in both.

That module sees only the copy of a tensor, and nothing of a call that is held back. Views that interleave,
such as a matrix's columns, share no memory though their spans overlap, and are not refused.
"""

import weakref
from collections.abc import Iterator, Sequence
from types import SimpleNamespace

import numpy as np

from graywire._native import IN_USE, Queue, Spans
from graywire.torch._operation import Operation
from graywire.torch._tensors import View

#: How hard NumPy tries to show that two views share nothing. Slices take a few steps.
_MOST_WORK = 1 << 20


class _Use:
    """One tensor of one call. The call holds it until it has finished."""

    def __init__(
        self, operation: Operation, stream: object, view: View, is_copy: bool, writes: bool
    ) -> None:
        self.operation, self.stream_id = weakref.ref(operation), id(stream)
        self.view, self.is_copy, self.writes = view, is_copy, writes
        self.is_hidden = is_copy or operation.is_held()

    def is_open(self) -> bool:
        if (operation := self.operation()) is None or operation.has_finished:
            return False
        if not operation.has_started:
            return True
        if not self.is_copy:
            return not operation.has_ended()
        # An input has been copied once its call has started.
        return self.writes and not operation.is_known_to_have_failed()

    def rivals(self) -> Iterator["_Use"]:
        """The uses whose spans would make them disturb this one, if they were open."""
        for (is_hidden, writes), uses in _uses.items():
            if (is_hidden or self.is_hidden) and (writes or self.writes):
                yield from uses.overlapping(self.view.span)


_uses: dict[tuple[bool, bool], "Spans[_Use]"] = {
    (is_hidden, writes): Spans() for is_hidden in (False, True) for writes in (False, True)
}
#: The hidden uses, for as long as their calls hold them.
_copies: set[weakref.ref[_Use]] = set()


def has_copies() -> bool:
    """Whether any unfinished call goes through a copy, or was held back."""
    return bool(_copies)


def check_free(operations: Sequence[Operation], stream: object, queue: "Queue[Operation]") -> None:
    """Raises ``ValueError`` if they would disturb an open call that is not of this ``stream``.

    Plain calls make no claims here. The stream's ``queue`` finds them in the others.
    """
    if not _copies and not any(map(Operation.has_copy, operations)):
        return
    for use in (use for it in operations for use in _uses_of(it, stream)):
        for other in use.rivals():
            is_beside = other.stream_id != use.stream_id and other.is_open()
            if is_beside and _share_memory(use.view, other.view):
                raise ValueError(IN_USE)
        for start, end in queue.spans_beside(use.view.span, use.writes) if use.is_hidden else ():
            if _share_memory(use.view, View((start, end), (end - start,), (1,))):
                raise ValueError(IN_USE)


def claim(operation: Operation, stream: object) -> None:
    """The call must be sure to finish, whatever a signal handler raises."""
    operation.uses = uses = list(_uses_of(operation, stream))
    for use in uses:
        # A stream's calls finish in order, so its latest use of a view stands for its earlier ones.
        key = [use.stream_id, *use.view.shape, *use.view.strides]
        _uses[use.is_hidden, use.writes].add(use.view.span, key, use)
        if use.is_hidden:
            _copies.add(weakref.ref(use, _copies.discard))


def _uses_of(operation: Operation, stream: object) -> Iterator[_Use]:
    source, target = operation.source, operation.target
    for flat, writes in ((None if source is target else source, False), (target, True)):
        if flat:
            yield from (_Use(operation, stream, it, flat.is_copy, writes) for it in flat.views)


def _share_memory(one: View, other: View) -> bool:
    def array(view: View) -> object:
        """Its elements are never read, so they may be on a GPU."""
        layout = {"shape": view.shape, "strides": view.strides, "data": (view.span[0], True)}
        return SimpleNamespace(__array_interface__={"version": 3, "typestr": "|u1", **layout})

    try:
        return np.shares_memory(array(one), array(other), _MOST_WORK)  # type: ignore[arg-type]
    except np.exceptions.TooHardError:
        return True
