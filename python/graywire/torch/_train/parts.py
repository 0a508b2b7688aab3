"""Lists the parts of any object, so that a change to one of them shows."""

import builtins
import collections
import contextlib
import dis
import functools
import gc
import io
import logging
import pathlib
import sys
import threading
import types
import typing
import weakref
from collections.abc import Mapping
from typing import Any

import numpy as np
import torch
import torch.distributed as dist
from torch.distributed.fsdp import FSDPModule
from torch.distributed.tensor import DTensor
from torch.nn import Module
from torch.optim import Optimizer

from graywire import Communicator
from graywire.torch._train import conditions, libraries, loaders, wrappers
from graywire.torch._train.agreement import is_a_lost_worker
from graywire.torch._train.callbacks import Operators, is_foreign, kernels, variables_of, words_in
from graywire.torch._train.chance import numpys_state
from graywire.torch._train.images import slots_of
from graywire.torch._train.packing import local, pack
from graywire.torch._train.pieces import name_of
from graywire.torch._train.settings import Settings
from graywire.torch._train.state import State
from graywire.torch._train.trust import is_trusted

#: The key that says that an object has state which cannot be listed.
OPAQUE = object()
#: Stands for a module that some code imports by a computed name.
_ANY = "*"
_VALUES = {type(None), bool, int, float, complex, str, bytes, range, pathlib.PosixPath}
_VALUES |= {torch.dtype, torch.device, torch.Size, *np.ScalarType} - {memoryview, np.void}
#: These hold nothing of the training's from one step to the next.
_MACHINERY = (
    *(dist.ProcessGroup, dist.DeviceMesh, dist.Store, dist.Reducer, dist.Logger, Communicator),
    *(type(threading.Lock()), type(threading.RLock()), types.CodeType),
    *(types.GetSetDescriptorType, types.MemberDescriptorType, types.WrapperDescriptorType),
    *(types.MethodDescriptorType, types.ClassMethodDescriptorType, torch.Stream),
    *(torch.library.Library, torch._ops.OperatorBase, torch._ops.OpOverloadPacket),
)
_MACHINERY_IN = (
    "torch._dynamo",
    "torch.distributed.fsdp._fully_shard",
    "torch.distributed.tensor._dtensor_spec",
)
#: Native types whose whole state the garbage collector can list.
_LISTED = {object, types.CellType, types.MethodType, types.SimpleNamespace, functools.partial}
_LISTED |= {property, classmethod, staticmethod, types.BuiltinFunctionType, types.UnionType}
_LISTED |= {types.MappingProxyType, types.MethodWrapperType, types.GenericAlias}
_LISTED |= {functools._lru_cache_wrapper}
_LISTED |= {getattr(typing, it, object) for it in ("TypeVar", "TypeVarTuple", "ParamSpec")}
_LISTED |= {typing.ParamSpecArgs, typing.ParamSpecKwargs}
#: The bookkeeping of Python, optimizers, recurrent layers, DDP, FSDP2 and Dynamo.
_NOISE = {"_abc_impl", "__slotnames__", "__annotations__", "_opt_called", "_has_rebuilt_buckets"}
_NOISE |= {"_lazy_init_ran", "_state_dict_pre_hooks", "_load_state_dict_pre_hooks"}
_NOISE |= {"modules_buffers", "named_module_buffers", "_static_graph_delay_allreduce_enqueued"}
_NOISE |= {"_module_parameters", "_dynamo_static_input_type", "_numel_cache"}
_NOISE |= {"_flat_weights", "_flat_weight_refs", "_output_capturing_hooks_installed"}
_NOISE |= {conditions.INPUTS, "_original_object_hash"}
#: PyTorch's contexts note in these what to put back at their exits.
_CONTEXTS = torch.autocast, torch.no_grad, torch.inference_mode
_PREVIOUS = "prev", "prev_cache_enabled", "prev_fastdtype", "_inference_mode_context"
_DYNAMOS = "_torchdynamo", "get_compiler_config", "aot_compile"
_LOGGING = {*vars(logging.Logger("")), "manager"}


class Inspector:
    def __init__(self, ignored: set[str], state: State, is_inside: bool = False) -> None:
        """One that ``is_inside`` looks at objects that save themselves."""
        self.ignored = ignored
        self.saved, self.is_inside = state.saved, is_inside
        self.resizable = state.resizable
        #: A set's members are sorted by their text, but a declared tensor's would change.
        self.places = {id(v): k for it in ("shared", "own") for k, v in state.named[it].items()}
        #: By an object's id, what it counts as wherever it is held.
        self.aliases: dict[int, Any] = {}
        #: By an object's id, another that is looked into in its place.
        self.stand_ins: dict[int, Any] = {}

    def parts(self, it: Any) -> dict[Any, Any]:
        """An object's parts, by name. Where it has bytes of its own, their digest is one."""
        parts = self._parts(self.stand_ins.get(id(it), it))
        if not self.aliases or self.aliases.keys().isdisjoint(map(id, parts.values())):
            return parts
        return {key: self.aliases.get(id(part), part) for key, part in parts.items()}

    def is_a_librarys(self, it: Any) -> bool:
        """Whether this is an object in which a library may keep handles and the like."""
        is_data = isinstance(it, torch.Tensor | np.ndarray) or type(it).__module__ == "builtins"
        return not is_data and self._is_trusted(type(it).__module__)

    def _is_trusted(self, module: Any) -> bool:
        return is_trusted(module, self.ignored)

    def _parts(self, it: Any) -> dict[Any, Any]:
        kind: Any = type(it)
        if kind is collections.OrderedDict and it:
            return _members({k: v for k, v in it.items() if not libraries.is_a_recorder(v)})
        if kind in (dict, collections.OrderedDict, list, tuple, set):
            return _members(it, self.places) if it else {}
        if kind is Settings:
            return dict(it.parts(self.ignored))
        if kind is Operators:
            unseen = (x for x in it.called() if self.ignored.isdisjoint((x, x.partition(":")[0])))
            held = it.hooks() | {"kernel": [x for by, x in kernels() if not self._is_trusted(by)]}
            calls: dict[Any, Any] = {OPAQUE: f"`{x}` is an operator" for x in unseen}  # noqa: B035
            return calls | {f"$<{k} {at}>": x for k in held for at, x in enumerate(held[k])}
        if issubclass(kind, types.ModuleType):
            return {} if self._is_trusted(it.__name__) else _globals(vars(it), None)
        if issubclass(kind, type):
            own = {k: v for k, v in vars(it).items() if k not in _NOISE}
            parts = {f"${it.__name__}.{k}": own[k] for k in own} | {"__class__": kind}
            # PyTorch derives classes of its own from a script's, and makes one for an operator.
            is_shut = (
                self._is_trusted(it.__module__) and torch.autograd.Function not in it.__bases__
            )
            return {"__bases__": it.__bases__} | ({} if is_shut else parts)
        if kind is types.FunctionType:
            return self._variables(it)
        if kind is types.BuiltinFunctionType:
            # Some extensions give their module itself, and not its name.
            module = str(getattr(it.__module__, "__name__", it.__module__) or "builtins")
            if not self._is_trusted(module):
                return {OPAQUE: f"`{module.partition('.')[0]}` has a native function"}
            if type(it.__self__).__name__ == "PyCapsule":
                # That is where older versions of pybind11 keep a function's signature.
                return {}
        if issubclass(kind, weakref.ref):
            return {"<target>": it()}
        if kind in (io.TextIOWrapper, io.BufferedWriter, io.FileIO) and (
            it.closed or not it.readable()
        ):
            return {}
        if self.is_inside and loaders.is_iterator(it):
            return _digest(loaders.steady(it.state_dict())) | loaders.order_of(it)
        if self.is_inside and libraries.is_scaler(it):
            # It makes its tensors at its first use, from the numbers that were loaded.
            return dict(it.state_dict()) | libraries.overflows(it)
        saved = _LOGGING if issubclass(kind, logging.Logger) else self.saved.get(id(it), ())
        if self.is_inside and issubclass(kind, DTensor):
            saved = ("_local_tensor",)
        if issubclass(kind, _CONTEXTS):
            saved = _PREVIOUS
        attributes = dict(vars(it)) if _shows_attributes(kind) else {}
        for name, slot in slots_of(kind).items():
            with contextlib.suppress(AttributeError):
                attributes[name] = slot.__get__(it)
        if not self.is_inside and libraries.is_notebook(it):
            saved = libraries.notes_of(it)
        parts = {k: v for k, v in attributes.items() if k not in _NOISE and k not in saved}
        return parts | {"__class__": kind} | self._native_parts(it, kind)

    def _native_parts(self, it: Any, kind: Any) -> dict[Any, Any]:
        if isinstance(it, torch.Tensor):
            # A tensor that `torch.load` has made has an empty table, where others have none.
            hooks: dict[str, Any] = {
                "hooks": it._backward_hooks or None,
                "late_hooks": it._post_accumulate_grad_hooks or None,
            }
            hooks["grad_fn"] = not it.is_leaf
            if id(it) in self.resizable and it.is_contiguous() and not self.is_inside:
                return hooks | {"dtype": it.dtype}
            if id(it) in self.saved:
                strides = it.layout == torch.strided and not self.is_inside and repr(it.stride())
                return hooks | {"shape": it.shape, "dtype": it.dtype, "stride()": strides}
            shard = local(it).detach() if isinstance(it, DTensor) else it
            return hooks | _digest(None if it.is_meta else shard) | {"grad": it.is_leaf and it.grad}
        if isinstance(it, np.ndarray) and not it.dtype.hasobject:
            if isinstance(it, np.memmap) and it.mode == "r":
                return {}
            data = np.ascontiguousarray(it).reshape(-1).view(np.uint8)
            return {"<data>": f"{name_of([data])} {it.dtype} {it.shape}"}
        if isinstance(it, np.random.Generator | np.random.RandomState):
            return _digest(
                numpys_state(it) if isinstance(it, np.random.Generator) else it.get_state()
            )
        if isinstance(it, Optimizer):
            # A load brings back which of the declared tensors each group has.
            groups = [all(id(p) in self.saved for p in x["params"]) for x in it.param_groups]
            return {"params": repr(groups)} if id(it) in self.saved else {}
        if isinstance(it, FSDPModule):
            return wrappers.held_by_fsdp(it, id(it) in self.saved)
        if isinstance(it, collections.defaultdict):
            return _members(it) | {"<default_factory>": it.default_factory}
        if isinstance(it, dict | list | tuple | set | frozenset | collections.deque):
            return _members(it, self.places)
        if not (natives := _native_bases(kind)):
            return {}
        parts = {} if natives <= _LISTED else _digest(libraries.lasting(it))
        return parts if OPAQUE in parts else parts | dict(enumerate(gc.get_referents(it)))

    def _variables(self, function: types.FunctionType) -> dict[Any, Any]:
        parts: dict[Any, Any] = {"<code>": function.__code__}
        parts |= {"<defaults>": function.__defaults__, "<keywords>": function.__kwdefaults__}
        parts |= {f"${name}": it for name, it in variables_of(function)}
        if self._is_trusted(function.__globals__.get("__name__")):
            # A library's decorator passes for the function that it wraps.
            own = {} if self._is_trusted(function.__module__) else vars(function)
            return parts | {k: v for k, v in own.items() if not k.startswith(_DYNAMOS)}
        names, imports = _names_in(function.__code__)
        parts |= _globals(function.__globals__, names)
        for module in builtins, *(it for it in parts.values() if type(it) is types.ModuleType):
            if is_trusted(module.__name__):
                named = _globals(vars(module), words_in(function.__code__))
                parts |= {k: v for k, v in named.items() if is_foreign(v, self.ignored)}
                # A script may keep a count or a list in a library's module. Python changes its own.
                kinds = _VALUES | ({list, dict, set} if module is not sys else set())
                parts |= {k: v for k, v in named.items() if type(v) in kinds}
        for name in sorted({*imports, *(_own_modules() if _ANY in imports else ())} - {_ANY}):
            package = (name or function.__globals__["__package__"]).partition(".")[0]
            parts |= {} if self._is_trusted(package) else {f"${package}": sys.modules.get(package)}
        return parts | _members(vars(function))


def is_value(it: Any) -> bool:
    return type(it) in _VALUES


def is_machinery(it: Any) -> bool:
    is_inner = str(type(it).__module__).startswith(_MACHINERY_IN) and not isinstance(it, Module)
    return is_inner or issubclass(type(it), _MACHINERY)


def _digest(it: Any) -> dict[Any, Any]:
    try:
        return {"<data>": name_of(pack(it))}
    except Exception as error:
        if is_a_lost_worker(error):
            raise
        return {OPAQUE: None}


def _members(it: Any, places: Mapping[int, str] = {}) -> dict[Any, Any]:
    if isinstance(it, dict):
        if all(map(is_value, it)):
            return dict(it.items())
        it = [part for item in it.items() for part in item]
    if len(it) > 64 and _VALUES.issuperset(map(type, it)):
        return _digest(it)
    if isinstance(it, set | frozenset):
        it = sorted(it, key=lambda member: places.get(id(member)) or repr(member))
    return dict(enumerate(it))


def _globals(namespace: dict[str, Any], names: frozenset[str] | None) -> dict[Any, Any]:
    """Python and `torch.compile` keep their own there, under names that begin with ``__``."""
    module = namespace.get("__name__")
    prefix = "$" if module == "__main__" else f"${module}."
    wanted = [it for it in namespace if not it.startswith("__")] if names is None else names
    return {prefix + it: namespace[it] for it in sorted(wanted) if it in namespace}


def _own_modules() -> list[str]:
    """Those that are no part of an installed package, nor the script itself."""
    files = {
        name: str(vars(it).get("__file__"))
        for name, it in list(sys.modules.items())
        if type(it) is types.ModuleType
    }
    own = (
        name for name, file in files.items() if file.endswith(".py") and "-packages/" not in file
    )
    return [name for name in own if not name.startswith("__")]


@functools.lru_cache(4096)
def _names_in(code: types.CodeType) -> tuple[frozenset[str] | None, tuple[str, ...]]:
    """The globals that this code names, or ``None`` if it can reach any; and what it imports."""
    codes, names, imports = [code], set(), set()
    for each in codes:
        codes += [it for it in each.co_consts if isinstance(it, types.CodeType)]
        instructions = [it for it in dis.get_instructions(each) if it.opname != "EXTENDED_ARG"]
        for at, it in enumerate(instructions):
            if it.opname == "IMPORT_NAME":
                is_relative = instructions[at - 2].argval
                imports.add("" if is_relative else it.argval)
            elif it.opname.endswith(("_GLOBAL", "_NAME")):
                names.add(it.argval)
    is_any = names & {"globals", "eval", "exec"} or ("sys" in names and "modules" in words_in(code))
    if {"import_module", "__import__"} & words_in(code):
        imports.add(_ANY)
    return None if is_any else frozenset(names), tuple(sorted(imports))


@functools.lru_cache(1024)
def _shows_attributes(kind: type) -> bool:
    """A native type may have attributes that only the garbage collector can list."""
    return bool(kind.__dictoffset__) and any("__dict__" in vars(it) for it in kind.__mro__)


@functools.lru_cache(1024)
def _native_bases(kind: type) -> set[type]:
    def is_native(base: type) -> bool:
        is_heap_type, is_immutable = base.__flags__ & 1 << 9, base.__flags__ & 1 << 8
        has_native_new = isinstance(vars(base).get("__new__"), types.BuiltinFunctionType)
        return bool(not is_heap_type or is_immutable or has_native_new)

    return set(filter(is_native, kind.__mro__[:-1]))
