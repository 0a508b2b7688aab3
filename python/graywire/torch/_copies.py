"""Refuses a tensor that is in open calls of two streams, if it goes through a copy.

The extension module sees only the copy. Tensors are compared by their first and last bytes, since
views that interleave, such as a matrix's columns, share no memory though their spans overlap.
"""

from collections.abc import Iterator, Sequence
from weakref import WeakValueDictionary

from graywire._native import IN_USE
from graywire.torch._operation import Operation

#: A tensor's span, and whether a call writes it.
Use = tuple[tuple[int, int], bool]

#: The latest call to make each use.
_calls: WeakValueDictionary[Use, Operation] = WeakValueDictionary()


def check_free(operations: Sequence[Operation], stream: object) -> None:
    """Raises ``ValueError`` if they would disturb an open call that is not of this ``stream``."""
    for span, writes in (use for it in operations for use in _uses(it)):
        for other_writes in (True, False) if writes else (True,):
            other = _calls.get((span, other_writes))
            if other and other.stream_id != id(stream) and _is_open(other, other_writes):
                raise ValueError(IN_USE)


def claim(operation: Operation, stream: object) -> None:
    """The call must be sure to finish, whatever a signal handler raises."""
    for use in _uses(operation):
        operation.stream_id, _calls[use] = id(stream), operation


def _uses(operation: Operation) -> Iterator[Use]:
    for flat, writes in ((operation.source, False), (operation.target, True)):
        if flat and flat.is_copy:
            yield from ((span, writes) for span in flat._spans)


def _is_open(operation: Operation, writes: bool) -> bool:
    """An input has been copied once its call has started."""
    if not operation.has_started or not writes:
        return not operation.has_started
    return not operation.has_finished and not operation.is_known_to_have_failed()
