"""Keeps the calls of a DDP hook's callbacks in order, as PowerSGD's need.

NCCL runs callbacks at once. Here they would race with the next bucket's calls, differently on each
rank, so the backward pass waits for them. But ranks may reach a hook and another group's call in
different orders. So it does not wait for a callback whose code can reach no collective call.
"""

import contextlib
import functools
import gc
import re
import sys
import types
from collections.abc import Callable, Iterator
from typing import Any

import torch
import torch.distributed as dist

import graywire
from graywire.torch._callbacks import chained, in_sequence, is_in_sequence
from graywire.torch._untraced import untraced

_CALLS = re.compile(
    r"all_?(reduce|gather|to_?all)|reduce_scatter|^_?broadcast(_obj|_coal|$)|barrier|send|recv|_object"
    r"|^(reduce|gather|scatter|full_tensor|redistribute)$"
)
_LIBRARIES = {*sys.stdlib_module_names, "numpy", "torch", "graywire"}
#: These run, or lead to what runs, though no code names them.
_IMPLIED = {"__call__", "__enter__", "__exit__", "__getitem__", "__iter__", "forward", "_modules"}
_MAKERS = {"__init__", "__post_init__"}
_MOST_OBJECTS = 4096


def order_hooks_calls() -> None:
    module: Any = dist
    original = module._register_comm_hook

    def register(reducer: Any, state: Any, hook: Any) -> None:
        from torch.distributed.algorithms.ddp_comm_hooks import default_hooks as plain

        if hook not in (plain.allreduce_hook, plain.fp16_compress_hook, plain.bf16_compress_hook):
            _watch("then")
            _watch("add_done_callback")
            hook = in_sequence()(hook)
        original(reducer, state, hook)

    module._register_comm_hook = register


@functools.cache
def _watch(name: str) -> None:
    original = getattr(torch._C.Future, name)

    def method(future: Any, callback: Callable[[Any], Any]) -> Any:
        if is_in_sequence() and not _module(callback).startswith("graywire."):
            callback = chained(callback, may_call(callback))
        return original(future, callback)

    setattr(torch._C.Future, name, untraced(method))


def may_call(callback: Any) -> bool:
    """Whether a collective call is named in its code, or in any that those names lead to."""
    words: set[str] = set()
    while True:
        known, seen, queue = len(words), set[int](), [callback]
        for it in queue:
            if id(it) in seen or type(it) in (torch.Tensor, torch.nn.Parameter, int, float, str):
                continue
            seen.add(id(it))
            # A subclass of tensors may make calls in any operator.
            if len(seen) > _MOST_OBJECTS or issubclass(type(it), torch.Tensor):
                return True
            if type(it) is types.FunctionType:
                own = frozenset([it.__name__]) if _is_closed(it) else _words(it.__code__)
                if not own.isdisjoint(_calls()):
                    return True
                words |= own
            queue += _parts(it, words)
        if len(words) == known:
            return False


def _parts(it: Any, words: set[str]) -> Iterator[Any]:
    kind = type(it)
    if kind is types.FunctionType:
        yield from (*gc.get_referents(*it.__closure__ or ()), it.__defaults__, it.__kwdefaults__)
        yield from () if _is_closed(it) else map(it.__globals__.get, _words(it.__code__))
    elif kind in (types.MethodType, functools.partial, staticmethod, classmethod, property):
        yield from gc.get_referents(it)
    elif issubclass(kind, dict | list | tuple):
        yield from list(it.values() if issubclass(kind, dict) else it)
    else:
        wanted = words | _IMPLIED | (_MAKERS if issubclass(kind, type) else set())
        for holder in it.__mro__ if issubclass(kind, type) else (it, *kind.__mro__):
            with contextlib.suppress(TypeError):
                for name in vars(holder).keys() & wanted:
                    part = vars(holder)[name]
                    is_slot = type(part) is types.MemberDescriptorType
                    yield getattr(it, name, None) if is_slot else part


@functools.lru_cache(1024)
def _words(code: types.CodeType) -> frozenset[str]:
    """The globals and attributes that it names."""
    inner = (_words(it) for it in code.co_consts if isinstance(it, types.CodeType))
    texts = (it for it in code.co_consts if type(it) is str and "getattr" in code.co_names)
    return frozenset(code.co_names).union(texts, *inner)


@functools.cache
def _calls() -> frozenset[str]:
    from torch.distributed import _functional_collectives

    holders = dist, dist.ProcessGroup, _functional_collectives, graywire.Communicator
    names = {name for it in holders for name in dir(it)} | {"full_tensor", "redistribute"}
    return frozenset(filter(_CALLS.search, names))


def _module(it: Any) -> str:
    is_function = type(it) is types.FunctionType
    return str(it.__globals__.get("__name__") if is_function else type(it).__module__)


def _is_closed(function: Any) -> bool:
    """Whether its name says if it makes a call. What it is given to run is still looked into."""
    if (module := _module(function)).startswith("torch.distributed"):
        return "c10d" in module
    return module.partition(".")[0] in _LIBRARIES
