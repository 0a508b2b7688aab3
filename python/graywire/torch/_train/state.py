"""Saves and loads the declared state: what replicas may have alike, and what is each rank's own."""

import contextlib
import copy
import dataclasses
import random
import types
from collections.abc import Iterator
from typing import TYPE_CHECKING, Any

import numpy as np
import torch
from torch.distributed.fsdp import FSDPModule
from torch.distributed.tensor import DTensor
from torch.nn import Module
from torch.nn.parallel import DistributedDataParallel
from torch.optim import Optimizer

from graywire.torch import _job
from graywire.torch._train.pieces import Stream, local, name_of, pack, unpack

if TYPE_CHECKING:
    from graywire.torch._train.seal import Seal

#: A module's attributes that are saved with it. The last is DDP's.
_FLAGS = ("training", "require_forward_param_sync")
_UNREDUCED = "<unreduced gradients>"
_USUAL = set(vars(Module()))


class Unsaved(Exception):
    """Some state could not be saved or loaded."""


def generators() -> Any:
    gpus = torch.cuda.get_rng_state_all() if torch.cuda.is_available() else []
    # As one array, Python's 625 numbers are pickled much sooner.
    version, numbers, gauss = random.getstate()
    return (version, np.array(numbers), gauss), np.random.get_state(), torch.get_rng_state(), gpus


def set_generators(states: Any) -> None:
    version, numbers, gauss = states[0]
    random.setstate((version, tuple(numbers.tolist()), gauss))
    np.random.set_state(states[1])
    torch.set_rng_state(states[2])
    torch.cuda.set_rng_state_all(states[3])


def numpys_state(generator: np.random.Generator) -> tuple[Any, int]:
    bits = generator.bit_generator
    return bits.state, getattr(bits.seed_seq, "n_children_spawned", 0)


def is_loader(it: Any, kind: str = "StatefulDataLoader") -> bool:
    """Whether this is of a class of torchdata's, which need not be installed."""
    return any(base.__name__ == kind for base in type(it).__mro__)


class State:
    def __init__(self, objects: dict[str, Any]) -> None:
        self.objects = objects
        self.layers: list[Module] = []
        self.optimizers: list[Optimizer] = []
        #: The objects that save themselves. A load must bring back every value in them.
        self.selves: dict[str, Any] = {}
        #: By an object's id, those of its attributes that are saved.
        self.saved: dict[int, Any] = {}
        shared: list[torch.Tensor] = []
        own: list[torch.Tensor] = []
        for name, it in objects.items():
            if isinstance(it, Module):
                for path, layer in it.named_modules(prefix=name):
                    self.layers.append(layer)
                    self.saved[id(layer)] = set(_FLAGS)
                    if isinstance(layer, DistributedDataParallel) and layer.find_unused_parameters:
                        vars(layer)[_UNREDUCED] = False
                        layer.register_forward_pre_hook(_note_unreduced)
                    if type(layer).get_extra_state is not Module.get_extra_state:
                        self.saved[id(layer)] |= set(vars(layer)) - _USUAL
                        self.selves[path] = layer
                self.settle()
                shared += it.parameters()
                own += it.buffers()
            elif isinstance(it, Optimizer) and type(it).state_dict is Optimizer.state_dict:
                shared += [p for group in it.param_groups for p in group["params"]]
                self.optimizers.append(it)
                self.saved[id(it)] = {"state", "param_groups"}
            elif isinstance(it, torch.Tensor):
                own.append(it)
            else:
                self.selves[name] = it
                if is_loader(it) and hasattr(it.sampler, "set_epoch"):
                    self.saved[id(it.sampler)] = {"epoch", "yielded", "next_yielded"}
        self.shared = list({id(it): it for it in shared}.values())
        self.own = list({id(it): it for it in own}.values())
        self.tensors = [*self.shared, *self.own]
        self.saved |= dict.fromkeys(map(id, self.tensors), ("_local_tensor",))
        meshes = dict.fromkeys(it.device_mesh for it in self.tensors if isinstance(it, DTensor))
        self.known = [*self.tensors, *meshes, *objects.values()]

    def moments(self) -> list[torch.Tensor]:
        """The tensors that optimizers keep for their parameters."""
        tables = (x for it in self.optimizers for x in it.state.values() if isinstance(x, dict))
        return [it for table in tables for it in table.values() if isinstance(it, torch.Tensor)]

    def settings(self) -> list[Any]:
        groups = (group for it in self.optimizers for group in it.param_groups)
        return [it for group in groups for key, it in group.items() if key != "params"]

    def settle(self) -> None:
        """A forward pass with no backward pass leaves FSDP2's whole parameters in the root module."""
        for layer in self.layers:
            if isinstance(layer, FSDPModule):
                layer.reshard()

    def save(self, seal: "Seal") -> list[Stream]:
        drawn, selves = pack(generators()), []
        for name, it in self.selves.items():
            with _naming(f"`{name}` cannot be saved"):
                selves.append(pack(_state_of(it), self.known, is_state=True, has_views=True))
        with _naming("the state cannot be saved"):
            had = seal.contents()
            lost = self._try_containers(seal, selves, had)
        if lost:
            raise Unsaved(lost)
        if name_of(drawn) != name_of(pack(generators())):
            raise Unsaved("a `state_dict` draws random numbers, so a snapshot would change the run")
        with _naming("the state cannot be saved"):
            optimizers = [(list(it.state.items()), it.param_groups) for it in self.optimizers]
            shared = pack((_values(self.shared), optimizers), self.known, is_state=True)
            flags = [{k: vars(it)[k] for k in _FLAGS if k in vars(it)} for it in self.layers]
            own = pack((_values(self.own), flags, had), self.known)
        return [shared, own, drawn, *selves]

    def _try_containers(self, seal: "Seal", selves: list[Stream], had: dict[str, str]) -> str:
        """Any step may put anything in a container, so each snapshot loads them, and undoes that."""
        with contextlib.ExitStack() as undo:
            pairs = zip(self.selves.values(), selves, strict=True)
            containers = [(it, stream) for it, stream in pairs if _is_container(it)]
            for it, stream in containers:
                undo.callback(_put, it, copy.copy(_state_of(it)))
                _put(it, unpack(stream, self.known))
            return _lost(had, seal.contents()) if containers else ""

    def load(
        self, seal: "Seal", shared: Stream, own: Stream, drawn: Stream, *selves: Stream
    ) -> str:
        """Returns a complaint if some value has not come back."""
        with _naming("the state cannot be loaded into what `build` has made"), torch.no_grad():
            values, optimizers = unpack(shared, self.known)
            own_values, flags, had = unpack(own, self.known)
            for tensor, (value, *rest) in zip(self.tensors, values + own_values, strict=True):
                if (value.shape, value.dtype) != (local(tensor).shape, tensor.dtype):
                    raise ValueError(f"a tensor of {tensor.shape} was of {value.shape}")
                local(tensor).copy_(value)
                tensor.requires_grad, tensor.grad = rest
            for optimizer, (items, groups) in zip(self.optimizers, optimizers, strict=True):
                # `load_state_dict` would cast the state to the parameters' type.
                optimizer.state.clear()
                optimizer.state.update(items)
                for group, saved in zip(optimizer.param_groups, groups, strict=True):
                    _put(group, saved)
            for layer, saved in zip(self.layers, flags, strict=True):
                vars(layer).update(saved)
        for (name, it), stream in zip(self.selves.items(), selves, strict=True):
            with _naming(f"`{name}` cannot be loaded"):
                _put(it, unpack(stream, self.known))
        set_generators(unpack(drawn))
        return _lost(had, seal.contents())


def _lost(had: dict[str, str], has: dict[str, str]) -> str:
    lost = next((path for path in had | has if has.get(path) != had.get(path)), "")
    return lost and (
        f"`{lost}` is not brought back by a load, or is shared with another object. Of a tensor, "
        "keep `detach().clone()`, and of an array, `copy()`"
    )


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
    if is_loader(it):
        # Asked for its state, a loader that has no iterator would make one.
        position = it.next_iter_state if it._iterator is None else it.state_dict()
        generator, epoch = (
            it.generator and it.generator.get_state(),
            getattr(it.sampler, "epoch", None),
        )
        return it._iterator is not None, position, generator, epoch
    if hasattr(it, "state_dict") and hasattr(it, "load_state_dict"):
        return it.state_dict()
    match it:
        case dict():
            return list(it.items())
        case list():
            return list(it)
        case np.ndarray():
            return it.copy()
        case torch.Generator() | np.random.RandomState():
            return it.get_state()
        case random.Random():
            return it.getstate()
        case np.random.Generator():
            return numpys_state(it)
        case _ if dataclasses.is_dataclass(it) or isinstance(it, types.SimpleNamespace):
            return vars(it)
    raise TypeError(f"a {type(it).__name__} has no `state_dict` and `load_state_dict`")


def _put(it: Any, saved: Any) -> None:
    if isinstance(it, Module):
        it.set_extra_state(saved)
    elif is_loader(it):
        _put_loader(it, *saved)
    elif hasattr(it, "load_state_dict"):
        it.load_state_dict(saved)
    elif isinstance(it, dict):
        it.clear()
        it.update(dict(saved))
    elif isinstance(it, list | np.ndarray):
        it[:] = saved
    elif isinstance(it, np.random.Generator):
        it.bit_generator.state, spawned = saved
        if more := spawned - numpys_state(it)[1]:
            it.spawn(more)
    elif dataclasses.is_dataclass(it) or isinstance(it, types.SimpleNamespace):
        _put(vars(it), saved)
    else:
        it.setstate(saved) if isinstance(it, random.Random) else it.set_state(saved)


def _put_loader(loader: Any, has_iterator: bool, position: Any, generator: Any, epoch: Any) -> None:
    """torchdata loads into the next iterator, but the script may hold the one that `build` made."""
    held = loader._iterator
    if epoch is not None:
        loader.sampler.epoch = epoch
    loader.load_state_dict(position or {})
    if has_iterator:
        loader._iterator = loaded = loader._get_iterator()
        # A distributed sampler would skip ahead only at its next use, which may be in a new epoch.
        if (drawn := getattr(loader.sampler, "next_yielded", None)) is not None:
            loader.sampler.next_yielded, loader.sampler.yielded = drawn - 1 if drawn else None, 0
            if drawn:
                next(getattr(loaded._sampler_iter, "sampler_iter", loaded._sampler_iter))
        if held is not None:
            held.__dict__, loaded.__dict__, loader._iterator = vars(loaded), vars(held), held
    if generator is not None:
        loader.generator.set_state(generator)


@contextlib.contextmanager
def _naming(what: str) -> Iterator[None]:
    try:
        yield
    except Exception as error:
        if _job.has_failed():
            raise
        raise Unsaved(f"{what}: {type(error).__name__}: {error}") from error
