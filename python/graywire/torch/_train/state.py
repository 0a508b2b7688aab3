"""Saves and loads the declared state: what replicas may have alike, and what is each rank's own."""

import collections
import contextlib
import copy
from collections.abc import Container, Iterable, Iterator
from typing import Any

import torch
from torch.distributed.tensor import DTensor
from torch.nn import Module
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from graywire.torch import _job
from graywire.torch._train import (
    chance,
    conditions,
    containers,
    flats,
    libraries,
    loaders,
    wrappers,
)
from graywire.torch._train.agreement import is_a_lost_worker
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
        self.objects = objects = _flattened(objects)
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
                # With `parameters_as_bucket_view`, these are the parameters' memory.
                self.saved[id(it)].add("_buckets")
            elif libraries.is_local_sgd(it):
                # Its own load would part its groups from the inner optimizer's.
                self._add_optimizer(f"{name}.optim", it.optim)
                self.named["selves"][f"{name}.averager"] = libraries.StepCount(it.averager)
                self.saved[id(it.averager)] = {"step"}
            elif isinstance(it, torch.Tensor):
                self.named["own"][name] = it
            else:
                self.named["selves"][name] = it
                for holder in conditions.holders(it) if loaders.is_loader(it) else ():
                    self.saved[id(holder)] = conditions.counts(holder)
        self._list()
        aliases = wrappers.aliases(self.layers)
        for kind in "shared", "own":
            self.named[kind] = _once(
                (k, aliases.get(id(v), v)) for k, v in self.named[kind].items()
            )
        self._list()
        self.saved |= dict.fromkeys(map(id, self.tensors), ("_local_tensor",))
        #: The ids of the buffers that a step may resize, as an observer for quantization does.
        self.resizable = {id(it) for it in self.own if _is_resizable(it)}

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
            self.saved[id(layer)] = {*_FLAGS, *libraries.derived(layer)}
            if isinstance(layer, DistributedDataParallel) and layer.find_unused_parameters:
                vars(layer)[_UNREDUCED] = False
                layer.register_forward_pre_hook(_note_unreduced)
            if type(layer).get_extra_state is not Module.get_extra_state:
                # FSDP2's attributes have other names in each process.
                own = (it for it in vars(layer) if not it.startswith("__composable_api"))
                self.saved[id(layer)] |= set(own) - _USUAL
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
        self.named["loaders"] = numbered(it for it in inside if loaders.is_loader(it[1]))
        inner = (x for x in inside if issubclass(type(x[1]), Optimizer) and "state" in vars(x[1]))
        self.named["inner optimizers"] = numbered(inner)
        paths = {id(it): path for path, it in sealed}
        self.named["shared"] = numbered(
            (paths.get(id(it), name) if name.startswith(_NAMELESS) else name, it)
            for name, it in self.named["shared"].items()
        )
        # A load must not part an optimizer's setting from the constant that it is.
        self.named["settings"] = numbered(
            (paths[id(x)], x) for x in self.settings() if id(x) in paths
        )
        self.named["notebooks"] = numbered(x for x in sealed if libraries.is_notebook(x[1]))
        # A script may declare a module, and not the DDP around it.
        wrapped = (it for it in sealed if issubclass(type(it[1]), DistributedDataParallel))
        self.named["wrappers"] = numbered(
            (k, it) for k, it in wrapped if id(it) not in self.saved and id(it.module) in self.saved
        )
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

    def tables(self) -> list[Any]:
        return [x for it in self.optimizers for x in it.state.values()]

    def roots(self) -> dict[str, Any]:
        """The objects that save themselves. Of a layer, only its own attributes count."""
        layers = ((name, it) for name, it in self.selves.items() if isinstance(it, Module))
        own = {k: {x: vars(it).get(x) for x in sorted(self.saved[id(it)])} for k, it in layers}
        return self.selves | own

    def synchronize(self) -> None:
        """A step may have left work on a side stream, or a copy on its way to pinned memory."""
        for device in {it.device for it in self.tensors if it.is_cuda}:
            torch.cuda.synchronize(device)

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

    def save_internals(self, slots: Any, flat: flats.Flats) -> list[Stream]:
        """What libraries keep beside their `state_dict`. The second is alike on many ranks."""
        selves = self.selves.items()
        internals = {
            "wrappers": [wrappers.save(it) for it in self.layers],
            "outer wrappers": {k: wrappers.save(it) for k, it in self.named["wrappers"].items()},
            "derived": [
                {k: vars(it)[k].detach() for k in libraries.derived(it)} for it in self.layers
            ],
            "attributes": {k: containers.attributes(it) for k, it in selves},
            "slots": slots,
            "flats": flat,
            "unused optimizers": [
                k for k, it in self.named["inner optimizers"].items() if not it.state
            ],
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
            if containers.is_container(it):
                copies[id(it)] = other = copy.copy(it)
                if getattr(it, "__dict__", None) is it:
                    other.__dict__ = other
                _put(other, unpack(stream, self.known))
        return copies

    def _has_a_loader(self, name: str) -> bool:
        return any(f"{it}.".startswith(f"{name}.") for it in self.named["loaders"])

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
            flats.make(self.tensors, internals.get("flats", []), spared)
            in_buckets = wrappers.in_buckets(self.layers)
            for tensor, saved in zip(self.tensors, values + own_values, strict=True):
                if id(tensor) not in spared:
                    if id(tensor) in self.resizable and tensor.shape != saved[0].shape:
                        tensor.resize_(saved[0].shape)
                    _put_tensor(tensor, id(tensor) in in_buckets, *saved)
            self._put_settings(optimizers, flags, spared)
            for layer, saved in zip(self.layers, internals.get("derived", ()), strict=False):
                vars(layer).update({} if id(layer) in spared else saved)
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
            pairs = zip(self.selves.items(), selves, strict=True)
            # A loader's samplers and workers read the other objects as they start.
            # A snapshot of the first form has no notes for them, and loads in its own order.
            last = {name for name in self.selves if internals and self._has_a_loader(name)}
            for (name, it), stream in sorted(pairs, key=lambda it: it[0][0] in last):
                if id(it) not in spared:
                    with naming(f"`{name}` cannot be loaded"):
                        _put(it, unpack(stream, self.known))
                        if attributes := internals.get("attributes", {}).get(name):
                            vars(it).update(attributes)
                        if name in internals.get("scalers", ()):
                            libraries.load_scaler(it, *internals["scalers"][name], known=self.known)
        # Another object's load may have loaded these too, and less exactly.
        self._put_settings(optimizers, flags, spared)
        for name in internals.get("unused optimizers", ()):
            self.named["inner optimizers"][name].state.clear()
        for defaults, saved in zip(self._defaults(), internals.get("defaults", ()), strict=False):
            if id(defaults) not in spared and repr(defaults) != repr(saved):
                _put(defaults, saved)
        chance.set_generators(unpack(drawn))
        return had  # type: ignore[no-any-return]

    def _put_settings(self, optimizers: Any, flags: Any, spared: Container[int]) -> None:
        for optimizer, (items, groups) in zip(self.optimizers, optimizers, strict=True):
            if id(optimizer) in spared:
                continue
            # `load_state_dict` would cast the state to the parameters' type.
            _put(optimizer.state, items)
            for group, saved in zip(optimizer.param_groups, groups, strict=True):
                _put(group, saved)
        for layer, saved in zip(self.layers, flags, strict=True):
            vars(layer).update(saved)


def _flattened(objects: dict[str, Any]) -> dict[str, Any]:
    """A list or a dictionary of optimizers stands for its members, and must itself stay as it is."""
    found, declared = {}, set(map(id, objects.values()))
    for name, it in objects.items():
        members = (
            dict(enumerate(it)) if type(it) in (list, tuple) else it if type(it) is dict else {}
        )
        if not any(isinstance(x, Optimizer) and id(x) not in declared for x in members.values()):
            found[name] = it
            continue
        for at, (key, member) in enumerate(members.items()):
            found[f"{name}.{key if isinstance(key, str) else at}"] = member
    return found


def _is_resizable(it: torch.Tensor) -> bool:
    is_plain = type(it) is torch.Tensor and it.layout == torch.strided and not it.requires_grad
    return is_plain and it.dim() <= 1 and it.is_contiguous() and not it._is_view()


def _once(pairs: Iterable[tuple[str, Any]]) -> dict[str, Any]:
    """Each object where it first comes, under the least of its names."""
    found: dict[int, tuple[str, Any]] = {}
    for name, it in pairs:
        found[id(it)] = min(name, found.get(id(it), (name,))[0]), it
    return dict(found.values())


def numbered(pairs: Iterable[tuple[str, Any]]) -> dict[str, Any]:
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
    # An expanded tensor has each of its values only once.
    strides = local(tensor).stride() if tensor.layout == torch.strided else ()
    if all(strides):
        local(tensor).copy_(value)
    else:
        once = tuple(slice(None if it else 1) for it in strides)
        local(tensor)[once].copy_(value[once])
    if is_in_bucket and gradient is not None and tensor.grad is not None:
        gradient = tensor.grad.copy_(gradient)
    tensor.requires_grad, tensor.grad = learns, gradient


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
    return chance.state_of(it) if isinstance(it, chance.GENERATORS) else containers.state_of(it)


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
    elif isinstance(it, chance.GENERATORS):
        chance.put(it, saved)
    else:
        containers.put(it, saved)


@contextlib.contextmanager
def naming(what: str) -> Iterator[None]:
    try:
        yield
    except (OSError, MemoryError):
        # A restart, or another host, may not meet these again.
        raise
    except Exception as error:
        if _job.has_failed() or isinstance(error, Unsaved) or is_a_lost_worker(error):
            raise
        raise Unsaved(f"{what}: {type(error).__name__}: {error}") from error
