"""The collectives, described once for both the blocking calls and those that return a handle."""

from abc import ABC, abstractmethod
from collections.abc import Sequence
from typing import Any, Generic, Literal, NamedTuple, TypeVar

from graywire._buffer import Buffer
from graywire._native import Memory

Op = Literal["sum", "avg", "product", "min", "max", "and", "or", "xor"]
Result = TypeVar("Result")

#: Stands for an array that a call does not have. A caller's None, such as a missing gradient, is an error.
_ABSENT = object()


class Call(NamedTuple):
    """One collective, as the extension module reads it."""

    kind: str
    elements: int
    dtype: str
    meaning: str
    input: Memory | None
    output: Memory | None
    op: str
    root: int
    send: Sequence[int]
    receive: Sequence[int]


def describe(
    kind: str,
    source: Any,
    target: Any,
    *,
    op: Op = "sum",
    root: int = 0,
    send: Sequence[int] = (),
    receive: Sequence[int] = (),
) -> Call:
    if root < 0 or min((*send, *receive), default=0) < 0:
        raise ValueError("a root or a length cannot be negative")
    given = None if source is _ABSENT else Buffer.of(source)
    taken = given if target is source else None if target is _ABSENT else Buffer.of(target)
    if given and taken and (given.dtype, given.meaning) != (taken.dtype, taken.meaning):
        one, other = (f"{it.dtype} {it.meaning}".strip() for it in (given, taken))
        raise TypeError(f"the input is {one} but the output is {other}")
    # A call's count is that of one member's block.
    block = (taken if kind in ("reduce_scatter", "scatter") else given) or taken
    if block and block.unsigned and op in ("avg", "min", "max"):
        raise TypeError(f"{op} is not supported on unsigned integers wider than a byte")
    return Call(
        kind,
        block.elements if block and kind != "all_to_all" else 0,
        block.dtype if block else "u8",
        block.meaning if block else "",
        given.memory if given else None,
        taken.memory if taken else None,
        op,
        root,
        send,
        receive,
    )


class Calls(ABC, Generic[Result]):
    """Every member must make the same calls in the same order.

    Arrays are C-contiguous NumPy arrays, or any other objects of the buffer protocol. They are not
    copied, and must be left alone until the call ends: a call that overlaps an open one, where either
    writes, raises ``ValueError``. A result is written only once the call has succeeded everywhere.
    ``step`` labels the call in errors and logs.
    """

    #: This rank's number in the communicator.
    rank: int
    #: How many members the communicator has.
    size: int

    @abstractmethod
    def _make(self, call: Call, step: int | None) -> Result: ...

    def barrier(self, *, step: int | None = None) -> Result:
        """Ends once every member has called it."""
        return self._make(describe("barrier", _ABSENT, _ABSENT), step)

    def all_reduce(self, array: Any, op: Op = "sum", *, step: int | None = None) -> Result:
        """Combines all members' ``array``, element by element, and leaves the result in each."""
        return self._make(describe("all_reduce", array, array, op=op), step)

    def reduce(self, array: Any, root: int, op: Op = "sum", *, step: int | None = None) -> Result:
        """Combines all members' ``array`` into ``root``'s. The others' is left as it was."""
        target = array if self.rank == root else _ABSENT
        return self._make(describe("reduce", array, target, op=op, root=root), step)

    def broadcast(self, array: Any, root: int, *, step: int | None = None) -> Result:
        """Copies ``root``'s ``array`` over every other member's."""
        source, target = (array, _ABSENT) if self.rank == root else (_ABSENT, array)
        return self._make(describe("broadcast", source, target, root=root), step)

    def all_gather(self, array: Any, out: Any, *, step: int | None = None) -> Result:
        """Fills ``out`` with every member's ``array``, in order."""
        return self._make(describe("all_gather", array, out), step)

    def reduce_scatter(
        self, array: Any, out: Any, op: Op = "sum", *, step: int | None = None
    ) -> Result:
        """Combines all members' ``array``, and fills each one's ``out`` with its own run of that."""
        return self._make(describe("reduce_scatter", array, out, op=op), step)

    def gather(self, array: Any, out: Any, root: int, *, step: int | None = None) -> Result:
        """Fills ``root``'s ``out`` with every member's ``array``. The others' ``out`` is ignored."""
        target = out if self.rank == root else _ABSENT
        return self._make(describe("gather", array, target, root=root), step)

    def scatter(self, array: Any, out: Any, root: int, *, step: int | None = None) -> Result:
        """Fills each member's ``out`` with its run of ``root``'s ``array``. The others' is ignored."""
        source = array if self.rank == root else _ABSENT
        return self._make(describe("scatter", source, out, root=root), step)

    def all_to_all(
        self,
        array: Any,
        out: Any,
        send: Sequence[int] | None = None,
        receive: Sequence[int] | None = None,
        *,
        step: int | None = None,
    ) -> Result:
        """Sends consecutive runs of ``array`` to each member in turn, and fills ``out`` with theirs.

        ``send`` and ``receive`` are the runs' lengths in elements, by default all equal.
        """
        array, out = Buffer.of(array), Buffer.of(out)
        send = [array.elements // self.size] * self.size if send is None else send
        receive = [out.elements // self.size] * self.size if receive is None else receive
        return self._make(describe("all_to_all", array, out, send=send, receive=receive), step)
