"""Reads and brings back what DDP and FSDP2 keep to themselves. Reading changes none of it."""

import contextlib
from collections.abc import Iterator
from typing import Any

import torch
import torch.distributed as dist
from torch.distributed.fsdp import FSDPModule
from torch.nn import Module
from torch.nn.parallel import DistributedDataParallel

from graywire._pytorch import NAME
from graywire.torch._train.agreement import gather, has_ordered_sums
from graywire.torch._train.callbacks import is_foreign
from graywire.torch._train.packing import local

_PLAIN = type(None), bool, int, float, torch.dtype


def aliases(layers: list[Module]) -> dict[int, torch.Tensor]:
    """FSDP2's sharded parameters, by the ids of those that stand in their places for now.

    A forward pass with no backward pass leaves whole parameters in the root module.
    """
    return {
        id(_standing(it)): it.sharded_param
        for layer in layers
        for group in _groups(layer)
        if not group.is_sharded
        for it in group.fsdp_params
    }


def held_by_fsdp(layer: Any, is_declared: bool) -> dict[Any, Any]:
    """What no load brings back, and so is sealed."""
    parts: dict[Any, Any] = {}
    held = []
    for at, holder in enumerate([layer._get_fsdp_state(), *_groups(layer)]):
        parts |= {f"<{k} {at}>": v for k, v in vars(holder).items() if is_foreign(v)}
        if not is_declared:
            parts |= {f"<{k} {at}>": v for k, v in _plain(holder).items() if k[0] != "_"}
    for group in _groups(layer):
        held += [group._partial_reduce_output]
        for it in group.fsdp_params:
            held += [getattr(it, "unsharded_accumulated_grad", None)]
            held += [getattr(getattr(it, "_unsharded_param", None), "grad", None)]
    return parts | {
        "<unreduced gradients>": any(it is not None for it in held),
        "<precision>": repr(_plain(layer._get_fsdp_state()._mp_policy)),
    }


def save(layer: Any) -> Any:
    if isinstance(layer, FSDPModule):
        groups = [
            (
                any(hasattr(it, "_unsharded_param") for it in group.fsdp_params),
                group.post_forward_mesh_info is not None,
                group.is_sharded_post_forward,
            )
            for group in _groups(layer)
        ]
        return layer._get_fsdp_state()._is_root, [*map(_plain, _holders(layer))], groups
    if isinstance(layer, DistributedDataParallel) and hasattr(layer, "reducer"):
        return _views(layer), _order(layer)
    return None


def gathered(layer: Module) -> list[Any]:
    """The next forward pass uses these, even if their shards have changed meanwhile."""
    standing = ([] if it.is_sharded else map(_standing, it.fsdp_params) for it in _groups(layer))
    return [[(local(it).detach(), it.requires_grad) for it in group] for group in standing]


def load(layers: list[Module], saved: list[Any], wholes: list[Any]) -> None:
    """All ranks do this together, before they load any other value."""
    rows = [it for it in zip(layers, saved, wholes, strict=True) if it[1]]
    has_views = any(gather(any(not isinstance(it, FSDPModule) and x[0] for it, x, _ in rows)))
    for layer, (is_root, *_), _ in rows:
        if isinstance(layer, FSDPModule) and is_root:
            layer._get_fsdp_state()._lazy_init()
    for layer, its, whole in rows:
        if isinstance(layer, FSDPModule):
            _load_fsdp(layer, its[1], its[2], whole)
        elif its[1] or (has_views and layer.gradient_as_bucket_view):
            with _thawed(layer):
                _fill_buckets(layer, *its)


def in_buckets(layers: list[Module]) -> set[int]:
    """The ids of the parameters whose gradients are views of DDP's buckets."""
    wrappers = (it for it in layers if isinstance(it, DistributedDataParallel))
    return {id(it.module.get_parameter(name)) for it in wrappers for name in _views(it)}


def _groups(layer: Any) -> list[Any]:
    if not isinstance(layer, FSDPModule):
        return []
    state = layer._get_fsdp_state()
    return getattr(state, "_fsdp_param_groups", None) or [*filter(None, [state._fsdp_param_group])]


def _holders(layer: Any) -> list[Any]:
    state, groups = layer._get_fsdp_state(), _groups(layer)
    return [state, state._state_ctx, *groups, *(it for x in groups for it in x.fsdp_params)]


def _plain(holder: Any) -> dict[str, Any]:
    return {key: it for key, it in vars(holder).items() if type(it) in _PLAIN}


def _standing(parameter: Any) -> Any:
    return getattr(parameter._module_info.module, parameter._module_info.param_name)


def _load_fsdp(layer: Any, values: list[Any], groups: list[Any], wholes: list[Any]) -> None:
    for holder, plain in zip(_holders(layer), values, strict=True):
        vars(holder).update({k: v for k, v in plain.items() if type(vars(holder).get(k)) in _PLAIN})
    for group, saved, whole in zip(_groups(layer), groups, wholes, strict=True):
        has_run, reshards, is_half_sharded = saved
        mesh = group.post_forward_mesh_info or group.mesh_info
        group.post_forward_mesh_info = mesh if reshards else None
        if not has_run:
            continue
        # This makes its buffers too, which a first pass in inference mode would make unfit to train.
        group.unshard()
        group.wait_for_unshard()
        if not whole:
            group.reshard()
            continue
        if is_half_sharded:
            group._to_sharded_post_forward()
        for it, (value, learns) in zip(map(_standing, group.fsdp_params), whole, strict=True):
            local(it).detach().copy_(value)
            it.requires_grad_(learns)


def _views(ddp: Any) -> list[str]:
    """The parameters whose gradients are in DDP's buckets. It rounds those otherwise."""
    named = ddp.module.named_parameters() if ddp.gradient_as_bucket_view else ()
    return [name for name, it in named if it.grad is not None and it.grad._is_view()]


def _order(ddp: Any) -> list[str]:
    """DDP lays its buckets out anew after its first pass, which a hook or a rounded sum can show."""
    is_exact = dist.get_backend(ddp.process_group) == NAME and not has_ordered_sums()
    # To read the order takes as much memory as the gradients have.
    if (is_exact and not ddp._comm_hooks) or not ddp._has_rebuilt_buckets or _sparse(ddp):
        return []
    names = {id(it): name for name, it in ddp.module.named_parameters()}
    buckets = ddp.reducer._get_zeros_like_grad_buckets()
    return [names[id(it)] for bucket in buckets for it in bucket.parameters()]


def _sparse(ddp: Any) -> set[int]:
    tables = (
        it for it in ddp.modules() if isinstance(it, torch.nn.Embedding | torch.nn.EmbeddingBag)
    )
    return {id(it.weight) for it in tables if it.sparse}


class _Giving(torch.autograd.Function):
    """Gives a parameter a gradient of zeros."""

    @staticmethod
    def forward(context: Any, parameter: torch.Tensor, is_sparse: bool) -> torch.Tensor:
        context.parameter, context.is_sparse = parameter, is_sparse
        return torch.zeros((), device=parameter.device)

    @staticmethod
    def backward(context: Any, *_: Any) -> Any:
        zeros = torch.zeros_like(context.parameter)
        return zeros.to_sparse(1) if context.is_sparse else zeros, None


def _fill_buckets(ddp: Any, views: list[str], order: list[str]) -> None:
    """Only a backward pass makes DDP show its buckets, or lay them out in a given order."""
    names = {id(it): name for name, it in ddp.module.named_parameters()}
    places = {name: at for at, name in enumerate(order)}
    for it in ddp.module.parameters():
        it.grad = None
    sparse = _sparse(ddp)
    named = (
        it for name, it in ddp.module.named_parameters() if name not in ddp.parameters_to_ignore
    )
    pairs = [(it, id(it) in sparse) for it in named if it.requires_grad]
    if ddp.static_graph:
        # It would take such a pass for the graph of every step.
        for it, is_sparse in pairs:
            it.grad = None if is_sparse else torch.zeros_like(it)
        ddp.reducer._push_all_rebuilt_params()
    else:
        # Autograd begins with the node that was made last.
        pairs.sort(key=lambda it: -places.get(names[id(it[0])], 0))
        with torch.enable_grad(), _without_hooks([it for it, _ in pairs]):
            outputs = [_Giving.apply(*it) for it in pairs]
            ddp.reducer.prepare_for_forward()
            ddp.reducer.prepare_for_backward(outputs if ddp.find_unused_parameters else [])
            torch.autograd.backward(outputs)
    ddp._has_rebuilt_buckets |= ddp.reducer._rebuild_buckets()
    wanted = set(views)
    for name, it in ddp.module.named_parameters():
        if name not in wanted:
            it.grad = None
    if lost := wanted - set(_views(ddp)):
        raise ValueError(f"the gradient of `{min(lost)}` cannot be put back in DDP's bucket")


@contextlib.contextmanager
def _thawed(ddp: Any) -> Iterator[None]:
    """DDP has buckets for what was frozen only after it was made."""
    frozen = [it for it in ddp.module.parameters() if not it.requires_grad]
    buckets = ddp.reducer._get_zeros_like_grad_buckets() if frozen and not _sparse(ddp) else ()
    frozen = [it for bucket in buckets for it in bucket.parameters() if not it.requires_grad]
    for it in frozen:
        it.requires_grad_(True)
    yield
    for it in frozen:
        it.requires_grad_(False)


@contextlib.contextmanager
def _without_hooks(tensors: list[torch.Tensor]) -> Iterator[None]:
    with contextlib.ExitStack() as undo:
        for it in tensors:
            for table in filter(None, (it._backward_hooks, it._post_accumulate_grad_hooks)):
                undo.callback(table.update, dict(table))
                table.clear()
        yield
