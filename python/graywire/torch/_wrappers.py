"""Clears what a failed step has left inside PyTorch's wrappers of models, or refuses them.

FSDP2 keeps gathered weights and unreduced gradients where ``zero_grad`` does not reach, and would
add those to the retry. PyTorch can reset that. It cannot reset FSDP1, nor give a used DDP the
buckets that a replacement's new one has, so those two must be made afresh.
"""

import sys
import weakref
from collections.abc import Iterable
from typing import Any, NoReturn

import torch.distributed as dist
from torch.distributed._composable_state import _module_state_mapping
from torch.nn import Module
from torch.nn.modules.module import register_module_module_registration_hook
from torch.nn.parallel import DistributedDataParallel

from graywire import GraywireError
from graywire._plugin import NAME
from graywire.torch._gradients import check_cleared, mark_lost

_wrappers: weakref.WeakSet[Module] = weakref.WeakSet()


def reset_wrappers() -> None:
    """No call may be under way."""
    for wrapper in list(_wrappers):
        if _is_ours([getattr(wrapper, "process_group", None)]):
            _retire(wrapper)
    states: set[Any] = {reference() for reference in _module_state_mapping.values()}
    for state in states:
        if _is_a(state, "_fully_shard._fsdp_state", "FSDPState") and state._is_root:
            _reset_fsdp2(state)


def _retire(wrapper: Any) -> None:
    if isinstance(wrapper, DistributedDataParallel) and wrapper._lazy_init_ran:
        # Its hooks would sum the gradients of the next wrapper too, for as long as it is referred to.
        wrapper._remove_autograd_hooks()
        _refuse(wrapper, "wrap its `module` in DistributedDataParallel again")
    elif not isinstance(wrapper, DistributedDataParallel) and wrapper._is_root:
        _refuse(wrapper, "build it again and load its weights, or use `fully_shard`")


def _reset_fsdp2(root: Any) -> None:
    groups = [it for state in root._state_ctx.all_states for it in _param_groups(state)]
    names = "shard_process_group", "replicate_process_group"
    if not _is_ours(getattr(it.mesh_info, name, None) for it in groups for name in names):
        return
    if not hasattr(root, "_reset_iter_state"):
        remedy = "build it again and load its weights, or use a PyTorch with `reset_iter_state`"
        return _refuse(root._modules[0], remedy)
    for group in groups:
        # The reset would wait for it, and so raise the failed step's error again.
        group._all_gather_result = None
    parameters = [it.sharded_param for group in groups for it in group.fsdp_params]
    had_gradients = [it.grad is not None for it in parameters]
    root._reset_iter_state()
    mark_lost(zip(parameters, had_gradients, strict=True))

    def check_first(*args: Any) -> Any:
        check_cleared(parameters)
        vars(root).pop("_pre_backward", None)
        return root._pre_backward(*args)

    root._pre_backward = check_first


def _param_groups(state: Any) -> list[Any]:
    """An older PyTorch has one at most."""
    if hasattr(state, "_fsdp_param_groups"):
        return list(state._fsdp_param_groups)
    return [state._fsdp_param_group] if state._fsdp_param_group else []


def _refuse(module: Any, remedy: str) -> None:
    problem = (
        f"this {type(module).__name__} was in use before graywire.torch.recover(), and may hold a "
        f"part of the failed step: {remedy}"
    )

    def refuse(*_: Any, **__: Any) -> NoReturn:
        raise GraywireError(problem)

    # `replicate` calls the second of these itself.
    module.forward = module._pre_forward = refuse
    _wrappers.discard(module)


def _is_ours(groups: Iterable[dist.ProcessGroup | None]) -> bool:
    known = dist.distributed_c10d._world.pg_map
    return any(NAME in known[it][0] for it in groups if it in known)


def _is_a(value: object, module: str, name: str) -> bool:
    """Whether it is of this class of FSDP's, which takes long to import if nothing has yet."""
    return isinstance(value, getattr(sys.modules.get(f"torch.distributed.fsdp.{module}"), name, ()))


def _note_wrapper(parent: Module, _name: str, _child: Module) -> None:
    is_fsdp1 = _is_a(parent, "fully_sharded_data_parallel", "FullyShardedDataParallel")
    if is_fsdp1 or isinstance(parent, DistributedDataParallel):
        _wrappers.add(parent)


register_module_module_registration_hook(_note_wrapper)
