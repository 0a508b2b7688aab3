"""Refuses a backward pass from before a recovery, which has taken DDP's hooks off the parameters.

The recovery looks for the graphs that exist, so it does not matter how they were made or where the
program keeps them, and a healthy step does nothing. See ``journal/half-steps.md``.
"""

import contextlib
import gc
from collections.abc import Iterable, Iterator
from typing import Any, NoReturn

import torch
from torch import Tensor
from torch.autograd.function import BackwardCFunction
from torch.utils.weak import WeakIdKeyDictionary

from graywire import GraywireError

#: The parameters that a DDP has wrapped since the last recovery. It may have been dropped since.
_summed = WeakIdKeyDictionary()


def note_summed(parameters: Iterable[Tensor]) -> None:
    _summed.update((it, None) for it in parameters)


def refuse_old_graphs() -> None:
    """Has each node raise that can give a gradient to such a parameter."""
    if not _summed:
        return
    nodes = _roots()
    seen = set(nodes)
    for node in nodes:
        inputs = {it for it, _ in node.next_functions if it is not None}
        # A function in Python may build more of the graph, as a reentrant checkpoint does.
        if isinstance(node, BackwardCFunction) or any(map(_is_summed, inputs)):
            node.register_prehook(_refuse)
        nodes += inputs - seen
        seen |= inputs
    _summed.clear()


def _roots() -> list[Any]:
    """Every instance of a class refers to that class."""
    nodes = set()
    with torch._C.DisableTorchFunction():
        for it in gc.get_referrers(*set(descendants(Tensor))):
            # A view whose base has been overwritten may raise, and so would its backward pass.
            with contextlib.suppress(RuntimeError):
                if issubclass(type(it), Tensor) and it.grad_fn is not None:
                    nodes.add(it.grad_fn)
    return list(nodes)


def descendants(kind: type) -> Iterator[type]:
    """The class, and all that derive from it."""
    yield kind
    children: list[type] = type.__subclasses__(kind)
    for child in children:
        yield from descendants(child)


def _is_summed(node: Any) -> bool:
    return hasattr(node, "variable") and node.variable in _summed


def _refuse(_: Any) -> NoReturn:
    raise GraywireError(
        "this backward pass is of a forward pass from before graywire.torch.recover(), and its "
        "gradients would not be summed: wrap the module in DistributedDataParallel again, and run "
        "the step from its beginning"
    )
