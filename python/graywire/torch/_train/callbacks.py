"""Finds the code that a step can run without holding it, because a library holds it."""

import contextlib
import copyreg
import functools
import gc
import inspect
import io
import logging
import os
import re
import sys
import types
import typing
import weakref
from collections.abc import Container, Iterator
from typing import Any

import torch
from torch.autograd.function import _HookMixin
from torch.overrides import _get_current_function_mode_stack
from torch.utils._python_dispatch import _get_current_dispatch_mode_stack

from graywire import _kernels, _native
from graywire.torch._train.trust import PACKAGES, is_trusted

#: In the dispatcher's account of an operator, the file that registered a kernel.
_SITE = re.compile(r"^\S+(?: \(inactive\))?: registered (?:at )?(.*?)(?::\d+)? ::", re.MULTILINE)
#: How the site of a kernel in Python ends. PyTorch 2.8 names no file for one.
_PYTHONS = ".py", ">", "/dev/null"
_TORCH = os.path.dirname(torch.__file__) + "/"
#: These lead to the whole program, or to its output.
_ENDS = types.ModuleType, types.FrameType, logging.Filterer, io.IOBase
_HOLDERS = dict, list, tuple, set, types.CellType
#: Two objects of one of these types may run the code of different modules.
_VARIOUS = type, types.MethodType, functools.partial, functools.partialmethod
#: The compiler holds only what it has met in steps, those of earlier builds among them.
_COMPILER = "torch._dynamo", "torch._inductor", "torch._functorch", "torch.fx", "torch._guards"

#: The tables of hooks of autograd's nodes, which a node does not show.
_node_hooks: weakref.WeakValueDictionary[int, Any] = weakref.WeakValueDictionary()


def _note_hook(table: Any, hook: Any, register: Any = _HookMixin._register_hook) -> Any:
    table, handle = register(table, hook)
    if is_foreign(hook):
        _node_hooks[id(table)] = table
    return table, handle


_HookMixin._register_hook = staticmethod(_note_hook)  # type: ignore[method-assign]


def kernels() -> list[tuple[str, Any]]:
    """What the dispatcher has been given through `torch.library`, with the module that gave it."""
    return [it for library, its in list(_kernels.noted.items()) if library.m for it in its]


def held_by_libraries() -> list[tuple[str, Any]]:
    """Others' functions, classes and objects in trusted packages' globals, with their modules.

    Patches and entries in registries are such.
    """
    modules = [it for it in list(sys.modules.items()) if issubclass(type(it[1]), types.ModuleType)]
    level: list[Any] = [vars(it) for name, it in modules if _is_searched(name)]
    walk = _native.Walk([*map(id, _pythons_tables()), *(id(vars(it)) for _, it in modules)])
    libraries, found = level, list[tuple[str, Any]]()
    while level:
        groups, level = walk.sort(gc.get_referents(*level)), []
        for group in groups:
            if (kind := type(group[0])) in _HOLDERS:
                level += group
                continue
            if issubclass(kind, _ENDS) or kind is types.BuiltinFunctionType:
                continue
            for alike in ([it] for it in group) if issubclass(kind, _VARIOUS) else [group]:
                if _is_foreign(module := module_of(alike[0])):
                    found += ((module, it) for it in alike)
                elif kind is types.FunctionType:
                    level += (cell for it in alike for cell in it.__closure__ or ())
                elif issubclass(kind, type):
                    level += gc.get_referents(vars(alike[0])) if _is_searched(module) else ()
                elif not module.startswith(_COMPILER):
                    level += alike
    # What a library has imported for itself is as trusted as the library.
    packages = {id(it): module.partition(".")[0] for module, it in found}
    imported = {
        packages[it]
        for namespace in libraries
        for it in packages.keys() & map(id, list(namespace.values()))
        if _imports(namespace.get("__file__"), packages[it])
    }
    return [(module, it) for module, it in found if packages[id(it)] not in imported]


def _pythons_tables() -> list[Any]:
    """Globals of Python's library that PyTorch holds or has copied. Any import may add to them."""
    caches = [it.__self__ for it in typing._cleanups]  # type: ignore[attr-defined]
    rpc = sys.modules.get("torch.distributed.rpc.internal")
    return [sys.modules, copyreg.dispatch_table, rpc and rpc._internal_rpc_pickler, *caches]


def unseen_operators() -> list[str]:
    return sorted(filter(_is_unseen, torch._C._dispatch_get_all_op_names()))


class Operators:
    """Watches the operators that have a kernel which cannot be looked into, as a native one is.

    It also stands for the modes and hooks through which operators pass.
    """

    def __init__(self, unseen: list[str]) -> None:
        self._known, self._called = set(torch._C._dispatch_get_all_op_names()), set[str]()
        self._tables = dict(_node_hooks)
        for name in unseen:
            namespace, _, short = name.partition(".")[0].partition("::")
            if namespace == "aten":
                # PyTorch calls its own operators from C++.
                self._called.add(name)
                continue
            packet = getattr(getattr(torch.ops, namespace), short)
            for it in packet, *(getattr(packet, overload) for overload in packet.overloads()):
                call = inspect.unwrap(it._op)
                it._op = functools.wraps(call)(functools.partial(self._note, name, it, call))

    def called(self) -> list[str]:
        """Those that were loaded too late to be watched count too."""
        late = filter(_is_unseen, set(torch._C._dispatch_get_all_op_names()) - self._known)
        return sorted(it.partition(".")[0] for it in (*self._called, *late))

    def hooks(self) -> dict[str, list[Any]]:
        if len(_node_hooks) > len(self._tables):
            # A past step's graph may be garbage.
            gc.collect()
        return {
            "mode": _get_current_function_mode_stack() + _get_current_dispatch_mode_stack(),
            "saved tensors' hook": [
                *(torch._C._autograd._top_saved_tensors_default_hooks(True) or ())
            ],
            "autograd node's hooks": list(_node_hooks.values()),
        }

    def _note(self, name: str, operator: Any, call: Any, /, *arguments: Any, **options: Any) -> Any:
        self._called.add(name)
        operator._op = call
        return call(*arguments, **options)


@functools.cache
def _is_unseen(name: str) -> bool:
    """Whether a kernel of this operator is neither PyTorch's own nor among the noted ones."""
    is_missed = name in _kernels.missed
    return any(
        is_missed if site.endswith(_PYTHONS) else not site.startswith(_sources())
        for site in _SITE.findall(torch._C._dispatch_dump(name))
        if not site.startswith(_TORCH) or site == torch.library.__file__
    )


@functools.cache
def _sources() -> str:
    """Where PyTorch was compiled."""
    sites = _SITE.findall(torch._C._dispatch_dump("aten::relu"))
    return str(next(it for it in sites if "VariableType" in it).rpartition("torch/csrc/")[0])


def is_foreign(it: Any, ignored: Container[str] = ()) -> bool:
    module = module_of(it)
    return _is_foreign(module) and not (is_trusted(module, ignored) or issubclass(type(it), _ENDS))


def is_own_function(it: Any) -> bool:
    return type(it) is types.FunctionType and is_foreign(it)


def variables_of(function: types.FunctionType) -> Iterator[tuple[str, Any]]:
    """Those of its closure's variables that have a value."""
    for name, cell in zip(function.__code__.co_freevars, function.__closure__ or (), strict=True):
        with contextlib.suppress(ValueError):
            yield name, cell.cell_contents


@functools.lru_cache(4096)
def words_in(code: types.CodeType) -> frozenset[str]:
    """The names of the globals and attributes that this code uses."""
    inner = (words_in(it) for it in code.co_consts if isinstance(it, types.CodeType))
    return frozenset(code.co_names).union(*inner)


def module_of(it: Any) -> str:
    """That of the code which this object runs."""
    kind = type(it)
    if kind is types.FunctionType:
        return str(it.__globals__.get("__name__"))
    if kind is types.MethodType:
        return module_of(it.__func__)
    if kind is functools.partial or kind is functools.partialmethod:
        return module_of(it.func)
    return str((it if issubclass(kind, type) else kind).__module__)


@functools.cache
def _is_searched(module: str) -> bool:
    return module.partition(".")[0] in PACKAGES and not module.startswith(("graywire", *_COMPILER))


@functools.cache
def _is_foreign(module: str) -> bool:
    """Code that a library has generated is of no module."""
    return module in sys.modules and not is_trusted(module) and not module.startswith("_cython")


@functools.cache
def _imports(file: Any, package: str) -> bool:
    with contextlib.suppress(OSError, TypeError), open(file, "rb") as source:
        return bool(re.search(rf"(?m)^\s*(from|import) {package}\b".encode(), source.read()))
    return False
