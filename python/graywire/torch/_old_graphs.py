"""Refuses a backward pass from before a recovery, which has taken DDP's hooks off the parameters.

The recovery looks for the graphs that exist, so it does not matter how they were made or where the
program keeps them, and a healthy step does nothing. See ``journal/half-steps.md``.
"""

import contextlib
import gc
import weakref
from collections.abc import Iterable, Iterator
from typing import Any, NoReturn

import torch
from torch import Tensor
from torch.autograd.function import BackwardCFunction
from torch.utils.hooks import unserializable_hook
from torch.utils.weak import WeakIdKeyDictionary

from graywire import GraywireError

#: The parameters that a DDP has wrapped since the last recovery. It may have been dropped since.
_summed = WeakIdKeyDictionary()
#: The key in autograd's state of a thread that says that an old node has begun this pass.
_WITHIN = "graywire.old_graph"


def note_summed(parameters: Iterable[Tensor]) -> None:
    _summed.update((it, None) for it in parameters)


def refuse_old_graphs() -> None:
    """Has each node raise that can give a gradient to such a parameter."""
    if not _summed:
        return
    callers = _callers()
    leading = [caller for it in callers if _is_summed(it) for caller in callers[it]]
    direct, leads = set(leading), set(leading)
    for node in leading:
        leading += callers[node] - leads
        leads |= callers[node]
    watch = _Watch()
    for node in callers:
        # A function in Python may make calls, as a synchronised batch norm does.
        if node in direct or isinstance(node, BackwardCFunction):
            node.register_prehook(_refuse if node in leads else watch)
    _summed.clear()


class _Watch:
    """Judges a function in Python as it runs, since it may build more graph, as a checkpoint does.

    The parameters have a hook only from when such a function runs until its graph is gone.
    """

    def __init__(self) -> None:
        self.parameters = _summed.copy()

    def __call__(self, _: Any) -> None:
        for parameter in [it for it in list(self.parameters) if it.requires_grad]:
            weakref.finalize(self, parameter.register_hook(_refuse_within).remove)
        self.parameters = WeakIdKeyDictionary()
        # Autograd hands this on to the passes that the node begins, and drops it as the node ends.
        torch._C._stash_obj_in_tls(_WITHIN, True)


@unserializable_hook  # type: ignore[untyped-decorator]
def _refuse_within(gradient: Tensor) -> None:
    if torch._C._is_key_in_tls(_WITHIN):
        _refuse(gradient)


def _callers() -> dict[Any, set[Any]]:
    """Every node that exists, with those that give it gradients."""
    nodes = _roots()
    callers: dict[Any, set[Any]] = {it: set() for it in nodes}
    for node in nodes:
        for it in {it for it, _ in node.next_functions if it is not None}:
            if it not in callers:
                nodes.append(it)
            callers.setdefault(it, set()).add(node)
    return callers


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
