"""Clears what a failed step has left inside PyTorch's wrappers of models, or refuses them.

FSDP2 keeps gathered weights and unreduced gradients where ``zero_grad`` does not reach, and would
add those to the retry. PyTorch can reset that. It cannot reset FSDP1, nor give a used DDP the
buckets that a replacement's new one has, so those two must be made afresh.
"""

import sys
import traceback
import weakref
from collections.abc import Iterable
from types import FrameType
from typing import Any, NoReturn

import torch
import torch.distributed as dist
from torch.distributed._composable_state import _module_state_mapping
from torch.nn import Module
from torch.nn.modules.module import register_module_module_registration_hook
from torch.nn.parallel import DistributedDataParallel

from graywire import GraywireError
from graywire._pytorch import NAME
from graywire.torch._gradients import check_cleared, mark_lost
from graywire.torch._half_steps import note_recovery
from graywire.torch._old_graphs import note_summed, refuse_old_graphs

_wrappers: weakref.WeakSet[Module] = weakref.WeakSet()
#: The DDPs from before a recovery that held nothing of a step, and so may go on or be replaced.
_spared: weakref.WeakSet[Module] = weakref.WeakSet()


def reset_wrappers() -> None:
    """No call may be under way."""
    # An error inside `_coalescing_manager` leaves the group queueing its calls, and making none.
    queues = dist.distributed_c10d._world.pg_coalesce_state
    for group in [it for it in queues if is_ours([it])]:
        del queues[group]
    for wrapper in list(_wrappers):
        if is_ours([getattr(wrapper, "process_group", None)]) or _were_cut_short(
            [wrapper], [wrapper]
        ):
            _retire(wrapper)
    states: set[Any] = {reference() for reference in _module_state_mapping.values()}
    roots = [it for it in states if _is_a(it, "_fully_shard._fsdp_state", "FSDPState")]
    # Of roots that share a context, none can be reset before the one whose reduction is open.
    for root in sorted((it for it in roots if it._is_root), key=_awaits_anothers_reduction):
        _reset_fsdp2(root)
    refuse_old_graphs()
    for wrapper in _spared:
        _note_sums(wrapper, wrapper.parameters())
    note_recovery()


def _awaits_anothers_reduction(root: Any) -> bool:
    reduction = getattr(root._comm_ctx, "active_gradient_reduction", None)
    return reduction is not None and reduction.owner is not root._state_ctx


def _retire(wrapper: Any) -> None:
    if not isinstance(wrapper, DistributedDataParallel):
        if getattr(wrapper, "_is_root", False):
            _refuse(wrapper, "build it again and load its weights, or use `fully_shard`")
    # The failure may have ended its constructor.
    elif getattr(wrapper, "_lazy_init_ran", False):
        _retire_ddp(wrapper)
    else:
        _spared.add(wrapper)


def _retire_ddp(wrapper: Any) -> None:
    """Its hooks would sum the gradients of the next wrapper too, which a replacement's do once."""
    if hasattr(wrapper, "reducer"):
        wrapper._remove_autograd_hooks()
    for handle in getattr(wrapper, "_accum_grad_hooks", ()):
        handle.remove()
    # It keeps no handles of the hooks for a delayed all-reduce and for mixed precision.
    tables = [it._backward_hooks or {} for it in wrapper.parameters()]
    for hooks in [*tables, *(it._forward_pre_hooks for it in wrapper.modules())]:
        for key in [key for key, it in hooks.items() if getattr(it, "__self__", None) is wrapper]:
            del hooks[key]
    for parameter in wrapper._delay_all_reduce_params:
        # The next wrapper sums only a gradient that it has made itself.
        parameter.grad = None
    _spared.discard(wrapper)
    _refuse(wrapper, "wrap its `module` in DistributedDataParallel again")


def _reset_fsdp2(root: Any) -> None:
    groups = [it for state in root._state_ctx.all_states for it in _param_groups(state)]
    names = "shard_process_group", "replicate_process_group"
    shards = (getattr(it.mesh_info, name, None) for it in groups for name in names)
    context = root._state_ctx
    is_begun = context.post_backward_final_callback_queued or context.iter_forward_root is not None
    is_begun |= any(_has_unsharded_gradient(it) for group in groups for it in group.fsdp_params)
    modules = [it for state in context.all_states for it in state._modules]
    if not (is_ours(shards) or _were_cut_short([*context.all_states, *groups], modules, is_begun)):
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


def _has_unsharded_gradient(parameter: Any) -> bool:
    """As it has between microbatches that are not reduced."""
    unsharded = getattr(getattr(parameter, "_unsharded_param", None), "grad", None)
    return unsharded is not None or parameter.unsharded_accumulated_grad is not None


def _were_cut_short(parts: list[Any], modules: list[Any], is_begun: bool = False) -> bool:
    """Whether an error has ended a pass of these parts of an FSDP, whichever backend it shards on."""
    states = [vars(it).get("_training_state", vars(it).get("training_state")) for it in parts]
    if not (is_begun or any(getattr(it, "name", "IDLE") != "IDLE" for it in states)):
        return False
    # A pass that recovers from within will go on, and so will another thread's.
    stacks = map(traceback.walk_stack, sys._current_frames().values())
    return torch._C._current_graph_task_id() < 0 and not any(
        _is_pass_of(frame, modules) for stack in stacks for frame, _ in stack
    )


def _is_pass_of(frame: FrameType, modules: list[Any]) -> bool:
    """A backward pass does not show whose it is."""
    if frame.f_code is Module._call_impl.__code__:
        return any(frame.f_locals.get("self") is it for it in modules)
    return frame.f_code is torch.autograd.backward.__code__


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


def is_ours(groups: Iterable[dist.ProcessGroup | None]) -> bool:
    known = dist.distributed_c10d._world.pg_map
    return any(NAME in known[it][0] for it in groups if it in known)


def _is_a(value: object, module: str, name: str) -> bool:
    """Whether it is of this class of FSDP's, which takes long to import if nothing has yet."""
    return isinstance(value, getattr(sys.modules.get(f"torch.distributed.fsdp.{module}"), name, ()))


def _note_wrapper(parent: Module, _name: str, child: Module | None) -> None:
    is_fsdp1 = _is_a(parent, "fully_sharded_data_parallel", "FullyShardedDataParallel")
    if child is not None and (is_fsdp1 or isinstance(parent, DistributedDataParallel)):
        _wrappers.add(parent)
        trained = {it for it in child.parameters() if it.requires_grad}
        _note_sums(parent, trained)
        for earlier in list(_spared):
            has_gone_on = earlier is parent or getattr(earlier, "_lazy_init_ran", False)
            if not has_gone_on and trained & set(earlier.parameters()):
                _retire_ddp(earlier)


def _note_sums(wrapper: Module, parameters: Iterable[torch.Tensor]) -> None:
    group = getattr(wrapper, "process_group", None)
    if isinstance(wrapper, DistributedDataParallel) and is_ours([group]):
        note_summed(parameters)


def _note_copies() -> None:
    """A wrapper that is copied or unpickled registers no module."""
    original: Any = DistributedDataParallel.__setstate__

    def set_state(self: DistributedDataParallel, state: dict[str, Any]) -> None:
        original(self, state)
        _note_wrapper(self, "module", self.module)

    DistributedDataParallel.__setstate__ = set_state  # type: ignore[method-assign]


register_module_module_registration_hook(_note_wrapper)
_note_copies()
