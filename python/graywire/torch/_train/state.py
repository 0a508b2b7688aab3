"""Saves and loads the declared state: what replicas may have alike, and what is each rank's own."""

import collections
import contextlib
import copy
import dataclasses
import types
from collections.abc import Container, Iterable, Iterator
from typing import Any

import numpy as np
import torch
from torch.distributed.tensor import DTensor
from torch.nn import Module
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from graywire.torch import _job
from graywire.torch._train import chance, libraries, loaders, wrappers
from graywire.torch._train.packing import local, pack, unpack
from graywire.torch._train.pieces import Stream

#: A module's attributes that are saved with it. The last is DDP's.
_FLAGS = ("training", "require_forward_param_sync")
_UNREDUCED = "<unreduced gradients>"
#: Begins the name of a tensor that has only its place in an optimizer, and sorts after any other.
_NAMELESS = "\U0010ffff"
_USUAL = set(vars(Module()))


class Unsaved(Exception):
    """Some state could not be saved or loaded."""


class State:
    def __init__(self, objects: dict[str, Any]) -> None:
        self.objects = objects
        #: Each kind of thing that is saved, by name.
        self.named: dict[str, dict[str, Any]] = {"objects": dict(objects)}
        self.named |= {it: {} for it in ("shared", "own", "layers", "optimizers", "selves")}
        #: By an object's id, those of its attributes that are saved.
        self.saved: dict[int, Any] = {}
        for name, it in objects.items():
            if isinstance(it, Module):
                self._add_module(name, it)
            elif isinstance(it, Optimizer) and type(it).state_dict is Optimizer.state_dict:
                self._add_optimizer(name, it)
            elif type(it).__name__ == "ZeroRedundancyOptimizer":
                # Its `state_dict` is of all ranks' shards, which are first gathered on one.
                self._add_optimizer(name, it)
                self._add_optimizer(f"{name}.optim", it.optim)
            elif isinstance(it, torch.Tensor):
                self.named["own"][name] = it
            else:
                self.named["selves"][name] = it
                for sampler in loaders.samplers(it) if loaders.is_loader(it) else ():
                    self.saved[id(sampler)] = loaders.counts(sampler)
        self._list()
        aliases = wrappers.aliases(self.layers)
        for kind in "shared", "own":
            self.named[kind] = _once(
                (k, aliases.get(id(v), v)) for k, v in self.named[kind].items()
            )
        self._list()
        self.saved |= dict.fromkeys(map(id, self.tensors), ("_local_tensor",))

    def _add_optimizer(self, name: str, optimizer: Optimizer) -> None:
        held = (it for group in optimizer.param_groups for it in group["params"])
        self.named["shared"] |= {f"{_NAMELESS}{name}.{at}": it for at, it in enumerate(held)}
        self.named["optimizers"][name] = optimizer
        self.saved[id(optimizer)] = {"state", "param_groups", "defaults"}

    def _defaults(self) -> list[dict[str, Any]]:
        """An optimizer's `load_state_dict` adds to these."""
        return [
            x.defaults
            for x in (*self.optimizers, *self.selves.values())
            if isinstance(x, Optimizer) and "defaults" in vars(x)
        ]

    def _add_module(self, name: str, module: Module) -> None:
        for path, layer in module.named_modules(prefix=name):
            self.named["layers"][path] = layer
            self.saved[id(layer)] = set(_FLAGS)
            if isinstance(layer, DistributedDataParallel) and layer.find_unused_parameters:
                vars(layer)[_UNREDUCED] = False
                layer.register_forward_pre_hook(_note_unreduced)
            if type(layer).get_extra_state is not Module.get_extra_state:
                self.saved[id(layer)] |= set(vars(layer)) - _USUAL
                self.named["selves"][path] = layer
        self.named["shared"] |= module.named_parameters(name, remove_duplicate=False)
        self.named["own"] |= module.named_buffers(name, remove_duplicate=False)

    def _list(self) -> None:
        self.shared, self.own, self.layers, self.optimizers = (
            list(self.named[it].values()) for it in ("shared", "own", "layers", "optimizers")
        )
        #: The objects that save themselves. A load must bring back every value in them.
        self.selves = self.named["selves"]
        self.tensors = [*self.shared, *self.own]
        meshes = dict.fromkeys(it.device_mesh for it in self.tensors if isinstance(it, DTensor))
        self.known = [*self.tensors, *meshes, *self.named["objects"].values()]
        self.known += self.named.get("settings", {}).values()

    def complete(self, sealed: list[tuple[str, Any]], inside: list[tuple[str, Any]]) -> None:
        """Takes what the seal has reached, and what is in the objects that save themselves."""
        self.named["loaders"] = _numbered(it for it in inside if loaders.is_loader(it[1]))
        paths = {id(it): path for path, it in sealed}
        self.named["shared"] = _numbered(
            (paths.get(id(it), name) if name.startswith(_NAMELESS) else name, it)
            for name, it in self.named["shared"].items()
        )
        # A load must not part an optimizer's setting from the constant that it is.
        self.named["settings"] = _numbered(
            (paths[id(x)], x) for x in self.settings() if id(x) in paths
        )
        self.named["notebooks"] = _numbered(x for x in sealed if libraries.is_notebook(x[1]))
        self._list()

    def names(self) -> dict[str, list[str]]:
        return {kind: list(it) for kind, it in self.named.items()}

    def arrange(self, names: dict[str, list[str]]) -> None:
        """Lists everything in the order of a snapshot's streams, which another process has made."""
        for kind, wanted in names.items():
            if odd := self.named[kind].keys() ^ wanted:
                raise Unsaved(
                    f"`build` has made `{min(odd)}` in one of its runs, and not in another"
                )
            self.named[kind] = {it: self.named[kind][it] for it in wanted}
        self._list()

    def settings(self) -> list[Any]:
        groups = (group for it in self.optimizers for group in it.param_groups)
        return [it for group in groups for key, it in group.items() if key != "params"]

    def aliases(self) -> dict[int, Any]:
        """What stands for a part of the state for now: by its id, that part."""
        # A declared loader saves its present iterator, whichever object that is.
        iterators = ((k, it._iterator) for k, it in self.selves.items() if loaders.is_loader(it))
        named = {id(it): f"iter({name})" for name, it in iterators if it is not None}
        return named | wrappers.aliases(self.layers)

    def save_selves(self) -> list[Stream]:
        selves = []
        for name, it in self.selves.items():
            with naming(f"`{name}` cannot be saved"):
                selves.append(pack(_state_of(it), self.known, is_state=True, has_views=True))
        return selves

    def save(self, had: dict[str, str]) -> list[Stream]:
        """The tensors, optimizers and flags. ``had`` is kept with them, and `load` returns it."""
        optimizers = [(list(it.state.items()), it.param_groups) for it in self.optimizers]
        shared = pack((_values(self.shared), optimizers), self.known, is_state=True)
        flags = [{k: vars(it)[k] for k in _FLAGS if k in vars(it)} for it in self.layers]
        return [shared, pack((_values(self.own), flags, had), self.known)]

    def save_internals(self) -> list[Stream]:
        """What libraries keep beside their `state_dict`. The second is alike on many ranks."""
        selves = self.selves.items()
        internals = {
            "wrappers": [wrappers.save(it) for it in self.layers],
            "defaults": self._defaults(),
            "orders": [loaders.save_order(it) for it in self.named["loaders"].values()],
            "scalers": {
                k: libraries.save_scaler(it, self.known)
                for k, it in selves
                if libraries.is_scaler(it)
            },
            "notes": [libraries.notes_of(it) for it in self.named["notebooks"].values()],
        }
        return [pack(internals, self.known), pack([wrappers.gathered(it) for it in self.layers])]

    def copies(self, selves: list[Stream]) -> dict[int, Any]:
        """By each container's id, another into which its stream has been loaded."""
        copies = {}
        for it, stream in zip(self.selves.values(), selves, strict=True):
            if _is_container(it):
                copies[id(it)] = other = copy.copy(it)
                if getattr(it, "__dict__", None) is it:
                    other.__dict__ = other
                _put(other, unpack(stream, self.known))
        return copies

    def has_own_loads(self) -> bool:
        """Whether some object is loaded by code that is not Graywire's."""
        return any(hasattr(it, "load_state_dict") for it in self.selves.values())

    def load(
        self, streams: list[Stream], internals: dict[str, Any], spared: Container[int] = ()
    ) -> dict[str, str]:
        """Leaves alone the objects whose ids are ``spared``."""
        shared, own, drawn, *selves = streams
        with naming("the state cannot be loaded into what `build` has made"), torch.no_grad():
            values, optimizers = unpack(shared, self.known)
            own_values, flags, had = unpack(own, self.known)
            in_buckets = wrappers.in_buckets(self.layers)
            for tensor, saved in zip(self.tensors, values + own_values, strict=True):
                if id(tensor) not in spared:
                    _put_tensor(tensor, id(tensor) in in_buckets, *saved)
            for optimizer, (items, groups) in zip(self.optimizers, optimizers, strict=True):
                if id(optimizer) in spared:
                    continue
                # `load_state_dict` would cast the state to the parameters' type.
                _put(optimizer.state, items)
                for group, saved in zip(optimizer.param_groups, groups, strict=True):
                    _put(group, saved)
            for layer, saved in zip(self.layers, flags, strict=True):
                vars(layer).update(saved)
            for pair in zip(
                self.named["notebooks"].values(), internals.get("notes", ()), strict=False
            ):
                libraries.put_notes(*pair)
        with naming("a loader's order cannot be drawn again"), contextlib.ExitStack() as orders:
            for pair in zip(
                self.named["loaders"].values(), internals.get("orders", ()), strict=False
            ):
                if id(pair[0]) not in spared:
                    orders.enter_context(loaders.ordered(*pair))
            for (name, it), stream in zip(self.selves.items(), selves, strict=True):
                if id(it) not in spared:
                    with naming(f"`{name}` cannot be loaded"):
                        _put(it, unpack(stream, self.known))
                        if name in internals.get("scalers", ()):
                            libraries.load_scaler(it, *internals["scalers"][name])
        for defaults, saved in zip(self._defaults(), internals.get("defaults", ()), strict=False):
            if id(defaults) not in spared and repr(defaults) != repr(saved):
                _put(defaults, saved)
        chance.set_generators(unpack(drawn))
        return had  # type: ignore[no-any-return]


def _once(pairs: Iterable[tuple[str, Any]]) -> dict[str, Any]:
    """Each object where it first comes, under the least of its names."""
    found: dict[int, tuple[str, Any]] = {}
    for name, it in pairs:
        found[id(it)] = min(name, found.get(id(it), (name,))[0]), it
    return dict(found.values())


def _numbered(pairs: Iterable[tuple[str, Any]]) -> dict[str, Any]:
    """Variables of different functions may have one name."""
    counts, found = collections.Counter[str](), {}
    for name, it in pairs:
        found[f"{name} ({counts[name]})" if counts[name] else name] = it
        counts[name] += 1
    return found


def _put_tensor(
    tensor: torch.Tensor, is_in_bucket: bool, value: torch.Tensor, learns: bool, gradient: Any
) -> None:
    if (value.shape, value.dtype) != (local(tensor).shape, tensor.dtype):
        raise ValueError(f"a tensor of {tensor.shape} was of {value.shape}")
    local(tensor).copy_(value)
    if is_in_bucket and gradient is not None and tensor.grad is not None:
        gradient = tensor.grad.copy_(gradient)
    tensor.requires_grad, tensor.grad = learns, gradient


def _is_container(it: Any) -> bool:
    is_plain = isinstance(it, dict | list | types.SimpleNamespace) or dataclasses.is_dataclass(it)
    return is_plain and not hasattr(it, "load_state_dict")


def _note_unreduced(wrapper: Module, _inputs: Any) -> None:
    """DDP's reducer keeps to itself which parameters were used under `no_sync`. This shows the seal."""
    if torch.is_grad_enabled():
        vars(wrapper)[_UNREDUCED] = not wrapper.require_backward_grad_sync


def _values(tensors: list[torch.Tensor]) -> list[Any]:
    return [(local(it).detach(), it.requires_grad, it.grad) for it in tensors]


def _state_of(it: Any) -> Any:
    if isinstance(it, Module):
        return it.get_extra_state()
    if loaders.is_loader(it):
        return loaders.save(it)
    if libraries.is_compressor(it):
        return libraries.save_compressor(it)
    if hasattr(it, "state_dict") and hasattr(it, "load_state_dict"):
        return it.state_dict()
    match it:
        case dict():
            return list(it.items())
        case list():
            return list(it)
        case np.ndarray():
            return it.copy()
        case _ if isinstance(it, chance.GENERATORS):
            return chance.state_of(it)
        case _ if dataclasses.is_dataclass(it) or isinstance(it, types.SimpleNamespace):
            return vars(it)
    raise TypeError(f"a {type(it).__name__} has no `state_dict` and `load_state_dict`")


def _put(it: Any, saved: Any) -> None:
    if isinstance(it, Module):
        it.set_extra_state(saved)
    elif loaders.is_loader(it):
        loaders.load(it, *saved)
    elif libraries.is_compressor(it):
        for name, value in saved.items():
            setattr(it, name, value)
    elif hasattr(it, "load_state_dict"):
        it.load_state_dict(saved)
    elif isinstance(it, dict):
        it.clear()
        it.update(dict(saved))
    elif isinstance(it, list | np.ndarray):
        it[:] = saved
    elif dataclasses.is_dataclass(it) or isinstance(it, types.SimpleNamespace):
        _put(vars(it), saved)
    else:
        chance.put(it, saved)


@contextlib.contextmanager
def naming(what: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        if _job.has_failed() or isinstance(error, Unsaved):
            raise
        raise Unsaved(f"{what}: {type(error).__name__}: {error}") from error
