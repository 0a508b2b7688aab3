"""A model's and an optimizer's state, saved with an outline that says what to load.

`dcp.load` fills a template, and one that is made from new objects is wrong in both directions. An
optimizer that has run has no state for a parameter that never had a gradient, and may have state
that its first step does not make. The outline is the first rank's state with shapes for tensors.
"""

import copy
import hashlib
import io
from collections import Counter
from collections.abc import Callable, Iterable
from typing import Any

import torch
import torch.distributed as dist
import torch.distributed.checkpoint as dcp
from torch.distributed import tensor as dtensor
from torch.distributed._shard.sharded_tensor import ShardedTensor
from torch.distributed.checkpoint import state_dict as by_name
from torch.distributed.checkpoint._traverse import set_element
from torch.distributed.fsdp import FullyShardedDataParallel
from torch.distributed.tensor import DTensor
from torch.nn import Module
from torch.optim import Optimizer

from graywire import GraywireError
from graywire.torch.checkpoint._reader import Reader

_OUTLINE = "graywire_outline"
#: Begins the key of an empty entry, which ends with a digest of the names in a rank's model.
_NAMES = "graywire_names."
_LENIENT = by_name.StateDictOptions(strict=False)

#: The keys and indices that lead to a value.
_Path = tuple[Any, ...]


def state_of(model: Module, optimizer: Optimizer, **others: Any) -> dict[str, Any]:
    """What to give ``dcp.save``, so that :func:`restore` can load it.

    Buffers and ``others``, such as the step or a scheduler's ``state_dict``, are the first rank's.
    """
    _map(others, _check_whole)
    weights = by_name.get_model_state_dict(model)
    if _has_flat_parameters(model):
        moments = by_name.get_optimizer_state_dict(model, optimizer)
    else:
        moments = optimizer.state_dict()
    tensors: dict[str, torch.Tensor] = {}
    #: For each of those, whether it is in the CPU's memory, and its placements if it has any.
    places: dict[str, tuple[bool, Any]] = {}

    def take(path: _Path, it: torch.Tensor) -> torch.Tensor:
        if not (_is_sharded(it) or is_plain(it)):
            return it
        if (name := _name(path)) in tensors:
            raise ValueError(f"two tensors of the optimizer's state are both called {name}")
        tensors[name], places[name] = it, (it.device.type == "cpu", getattr(it, "placements", None))
        return _shape_of(it)

    shapes = _map(moments, take)
    digest = hashlib.sha256(repr(sorted(weights)).encode()).hexdigest()
    common = {"optimizer": tensors, _NAMES + digest: b""}
    if dist.is_initialized() and dist.get_rank():
        is_shared = shared_by_replicas(model)
        return {"model": {k: x for k, x in weights.items() if is_shared(x)}} | common
    names = copy.copy(weights)
    names.update({k: _shape_of(x) for k, x in weights.items() if isinstance(x, torch.Tensor)})
    torch.save(
        dict(model=names, optimizer=shapes, places=places, others=others), file := io.BytesIO()
    )
    return {"model": weights, _OUTLINE: file.getvalue()} | common


def restore(reader: Reader, model: Module, optimizer: Optimizer) -> dict[str, Any]:
    """Loads what :func:`state_of` gave, and returns its ``others``. All ranks call it together.

    It also loads a save that has the two results of ``get_state_dict`` as "model" and "optimizer".
    """
    saved = Saved(reader)
    if unknown := saved.load_weights(model):
        raise GraywireError(f"the save in {reader.path} has {unknown}, which the model lacks")
    saved.load_moments(model, optimizer)
    return saved.others()


def check_one_model(keys: Iterable[str]) -> None:
    """Takes all ranks' keys. The outline is one rank's, and each optimizer numbers from zero."""
    if len({it for it in keys if it.startswith(_NAMES)}) > 1:
        raise ValueError(
            "`state_of` cannot save ranks whose models have different names, as pipeline stages "
            "do. Save the results of `get_state_dict`, and load them with `dcp.load`"
        )


def is_plain(it: object) -> bool:
    return type(it) is torch.Tensor and it.layout == torch.strided and not it.is_quantized


def shared_by_replicas(model: Module) -> Callable[[Any], bool]:
    """Tells which entries of a `state_dict` any rank may save. Only parameters are alike on all."""
    addresses = {it.data_ptr() for it in model.parameters() if is_plain(it.data)}
    return lambda it: _is_sharded(it) or (is_plain(it) and it.data_ptr() in addresses)


class Saved:
    """The save that a reader finds now, to be loaded in parts."""

    def __init__(self, reader: Reader) -> None:
        self._reader, self.metadata = reader, reader.read_metadata()
        self.id = reader.save_id
        self.has_outline = _OUTLINE in self.metadata.state_dict_metadata
        self._outline: dict[str, Any] | None = None

    def load(self, state: dict[str, Any]) -> dict[str, Any]:
        dcp.load(state, storage_reader=self._reader, process_group=self._reader.process_group)
        if self._reader.save_id != self.id:
            folder = self._reader.path
            raise GraywireError(f"the last save of {folder} changed or was lost during a load")
        return state

    def load_weights(self, model: Module) -> list[str]:
        """Returns the save's names that the model has no place for."""
        living = by_name.get_model_state_dict(model)

        def blank(path: _Path, shape: torch.Tensor) -> torch.Tensor:
            own = living.get(path[0])
            if isinstance(own, torch.Tensor) and (own.shape == shape.shape or _is_sharded(own)):
                return own
            return torch.empty_like(shape, device="cpu")

        weights = self._part("model", blank)
        if missing := [it for it in living if it not in weights]:
            raise GraywireError(f"the save in {self._reader.path} lacks the model's {missing}")
        return list(by_name.set_model_state_dict(model, weights, options=_LENIENT).unexpected_keys)

    def load_moments(self, model: Module, optimizer: Optimizer) -> None:
        parameters = [it for group in optimizer.param_groups for it in group["params"]]
        is_flat = _has_flat_parameters(model)
        is_by_name = is_flat or not self.has_outline
        owners: dict[Any, Any] = dict(enumerate(parameters))
        owners = by_name.get_model_state_dict(model) if is_by_name else owners
        places = self._read_outline().get("places", {})

        def blank(path: _Path, shape: torch.Tensor) -> torch.Tensor:
            owner = owners.get(path[1]) if len(path) > 1 and path[0] == "state" else None
            is_on_cpu, placements = places.get(_name(path), (True, None))
            if isinstance(owner, ShardedTensor) and owner.shape == shape.shape:
                return copy.deepcopy(owner).to(dtype=shape.dtype)
            if isinstance(owner, DTensor) and owner.shape == shape.shape:
                return torch.empty_like(owner, dtype=shape.dtype)
            mesh = getattr(parameters[0] if owner is None else owner, "device_mesh", None)
            if placements and mesh:
                options = dict(dtype=shape.dtype, device_mesh=mesh, placements=placements)
                return dtensor.empty(shape.shape, **options)
            return torch.empty_like(shape, device="cpu" if is_on_cpu else parameters[0].device)

        moments = self._part("optimizer", blank)
        if is_flat:
            by_name.set_optimizer_state_dict(
                model, optimizer, {"state": {}} | moments, options=_LENIENT
            )
        else:
            # `set_state_dict` would take a blank step first, and drop a frozen parameter's state.
            optimizer.load_state_dict(_by_index(moments) if is_by_name else moments)

    def others(self) -> dict[str, Any]:
        if self.has_outline:
            return dict(self._read_outline()["others"])
        tops = {path[0] for path in self.metadata.planner_data.values()} - {"model", "optimizer"}
        blank = lambda _, shape: torch.empty_like(shape, device="cpu")  # noqa: E731
        return {it: _with_own_keys(self._part(it, blank), (it,)) for it in sorted(tops)}

    def _read_outline(self) -> dict[str, Any]:
        if self.has_outline and self._outline is None:
            file = io.BytesIO(self.load({_OUTLINE: b""})[_OUTLINE])
            self._outline = torch.load(file, "cpu", weights_only=False)
        return self._outline or {}

    def _part(self, top: str, blank: Callable[[_Path, torch.Tensor], torch.Tensor]) -> Any:
        state: dict[str, Any] = {}

        def make(path: _Path, it: torch.Tensor) -> torch.Tensor:
            return state.setdefault(_name((top, *path)), blank(path, it)) if it.is_meta else it

        if self.has_outline:
            tree = _map(self._read_outline()[top], make)
            self.load(state)
            return tree
        # PyTorch's own list of what it has flattened is the next best thing.
        paths = {name: it for name, it in self.metadata.planner_data.items() if it[0] == top}
        for name, path in paths.items():
            if isinstance(it := self.metadata.state_dict_metadata[name], dcp.TensorStorageMetadata):
                make(path[1:], torch.empty(it.size, dtype=it.properties.dtype, device="meta"))
            else:
                state[name] = None
        root: dict[str, Any] = {}
        for name, it in self.load(state).items():
            set_element(root, paths[name], it)
        return root.get(top, {})


def _check_whole(path: _Path, it: torch.Tensor) -> torch.Tensor:
    if _is_sharded(it) and not (
        isinstance(it, DTensor) and all(x.is_replicate() for x in it.placements)
    ):
        raise ValueError(
            f"`{_name(path)}` is sharded, and only the first rank's named values are saved. "
            "Gather it first, as `full_tensor` does"
        )
    return it


def _with_own_keys(tree: Any, path: _Path) -> Any:
    """PyTorch flattens all keys to strings. Only those of `MultiStepLR` are known to be numbers."""
    if isinstance(tree, list):
        return [_with_own_keys(it, (*path, at)) for at, it in enumerate(tree)]
    if not isinstance(tree, dict):
        return tree
    numbers = [it for it in tree if isinstance(it, str) and it.removeprefix("-").isdecimal()]
    if not numbers:
        return {key: _with_own_keys(it, (*path, key)) for key, it in tree.items()}
    if path[-1] == "milestones" and len(numbers) == len(tree):
        return Counter({int(key): it for key, it in tree.items()})
    raise GraywireError(
        f"the save does not say whether the keys {numbers} of `{_name(path)}` are numbers or "
        "strings, since `state_of` did not make it. Load it with `dcp.load` and a template"
    )


def _by_index(moments: dict[str, Any]) -> dict[str, Any]:
    """An optimizer numbers its parameters, where `get_state_dict` names them."""
    groups = moments["param_groups"]
    numbers = {name: at for at, name in enumerate(x for it in groups for x in it["params"])}
    return {
        "state": {numbers[name]: it for name, it in moments.get("state", {}).items()},
        "param_groups": [it | {"params": [numbers[x] for x in it["params"]]} for it in groups],
    }


def _map(tree: Any, change: Callable[[_Path, torch.Tensor], Any], path: _Path = ()) -> Any:
    """A copy with other tensors. Its tables keep their classes and attributes."""
    if isinstance(tree, torch.Tensor):
        return change(path, tree)
    if type(tree) in (list, tuple):
        return type(tree)(_map(it, change, (*path, at)) for at, it in enumerate(tree))
    if isinstance(tree, dict):
        tree = copy.copy(tree)
        for key, it in list(tree.items()):
            tree[key] = _map(it, change, (*path, key))
    return tree


def _name(path: _Path) -> str:
    return ".".join(map(str, path))


def _shape_of(it: torch.Tensor) -> torch.Tensor:
    return torch.empty(it.shape, dtype=it.dtype, device="meta")


def _is_sharded(it: object) -> bool:
    return isinstance(it, (DTensor, ShardedTensor))


def _has_flat_parameters(model: Module) -> bool:
    """The optimizer's own `state_dict` is then of one rank's slices, which have no shape to save."""
    return any(isinstance(it, FullyShardedDataParallel) for it in model.modules())
