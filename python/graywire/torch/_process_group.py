"""A group as a whole process group, for PyTorch before 2.16 and for torchft.

Before 2.14 a backend cannot be written in Python, and until 2.16 PyTorch hides most of its works' methods.
A subclass of ``ProcessGroup`` is called directly. It replaces the bindings, so it must accept their short
forms too, such as ``allreduce(tensor)`` for ``allreduce([tensor], AllreduceOptions())``.
"""

from collections.abc import Callable
from datetime import timedelta
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor
from torch._C import _distributed_c10d as c10d

from graywire._pytorch import NAME, devices
from graywire.torch._group import Group
from graywire.torch._untraced import untraced
from graywire.torch._work import Work, let_reducer_hold_works

#: The options' fields, by the names that the short forms give them.
_FIELDS = {"op": "reduceOp", "root": "rootRank", "timeout": "timeout"}
#: The bindings' names for operands, in the order in which any of them takes those.
_OPERANDS = (
    *("tensor", "tensors", "output", "outputs", "output_tensor", "output_tensors", "output_lists"),
    *("outputTensor", "input", "inputs", "input_tensor", "input_tensors", "input_list"),
    *("inputTensor", "output_split_sizes", "input_split_sizes"),
)


def _collective(
    name: str, options: type, depths: tuple[int | None, ...], *short: str
) -> Callable[..., Work]:
    """A method whose operands are nested in so many lists, and whose short form then takes ``short``."""

    def method(self: "GraywireProcessGroup", *args: Any, opts: Any = None, **named: Any) -> Work:
        operands, rest = args[: len(depths)], args[len(depths) :]
        if len(operands) < len(depths):
            operands += tuple(named.pop(it) for it in _OPERANDS if it in named)
        if rest and hasattr(rest[0], "timeout"):
            opts = rest[0]
        if opts is None:
            opts = options()
            for key, value in [*zip([*short, "timeout"], rest, strict=False), *named.items()]:
                if value is not None:
                    setattr(opts, _FIELDS[key], value)
        work = _call(getattr(self.group, name), *map(_nest, operands, depths), opts)
        if opts.asyncOp and c10d._allow_inflight_collective_as_graph_input():
            _let_wait_tensor_find(work)
        return work

    return method


def _call(method: Callable[..., Work], *args: Any) -> Work:
    """Does what PyTorch's dispatcher would on the way to a backend."""
    if torch._C._is_tracing():
        raise RuntimeError("torch.jit.trace would leave this call out: make it outside the trace")
    if not torch._C._are_functorch_transforms_active():
        return method(*map(_unwrap, args))
    with torch._C._DisableFuncTorch():
        return method(*map(_unwrap, args))


def _unwrap(operand: Any) -> Any:
    """Any other wrapper has no memory of its own, and is refused for that."""
    if isinstance(operand, list | tuple):
        return [_unwrap(it) for it in operand]
    if not isinstance(operand, Tensor):
        return operand
    if torch._C._functorch.is_gradtrackingtensor(operand):
        return _unwrap(torch._C._functorch.get_unwrapped(operand))
    # It is a functional collective's result. Their module takes long to import.
    return _unwrap(operand.trigger_wait()) if hasattr(operand, "trigger_wait") else operand


def _let_wait_tensor_find(work: Work) -> None:
    """The bindings would do this. Only ``wait_tensor`` removes an entry, so none holds a tensor."""
    for tensor in work._tensors:
        if tensor.layout is torch.strided:
            c10d._register_work(tensor, Work(work._stream, work._operations, [], None))


def _nest(operand: Any, depth: int | None) -> Any:
    if depth == 1 and isinstance(operand, Tensor):
        return [operand]
    if depth == 2 and operand and isinstance(operand[0], Tensor):
        return [operand]
    return operand


@untraced
class GraywireProcessGroup(dist.ProcessGroup):
    """Where PyTorch has renamed a method, it is here under both names."""

    def __init__(self, group: Group, store: dist.Store | None = None) -> None:
        self._prepare(group.communicator.rank, group.communicator.size, store)
        self.group = group

    def _prepare(self, rank: int, size: int, store: dist.Store | None) -> None:
        super().__init__(rank, size)
        self._store: Any = store
        self._name = self._description = ""
        let_reducer_hold_works()

    barrier = _collective("barrier", c10d.BarrierOptions, ())
    broadcast = _collective("broadcast", c10d.BroadcastOptions, (1,), "root")
    reduce = _collective("reduce", c10d.ReduceOptions, (1,), "root", "op")
    gather = _collective("gather", c10d.GatherOptions, (2, 1), "root")
    gather_single = _collective("gather_single", c10d.GatherOptions, (0, 0), "root")
    scatter = _collective("scatter", c10d.ScatterOptions, (1, 2), "root")
    allreduce = _collective("allreduce", c10d.AllreduceOptions, (1,), "op")
    allreduce_coalesced = _collective(
        "allreduce_coalesced", c10d.AllreduceCoalescedOptions, (1,), "op"
    )
    allgather = _collective("allgather", c10d.AllgatherOptions, (2, 1))
    allgather_coalesced = _collective("allgather_coalesced", c10d.AllgatherOptions, (2, 1))
    all_gather_single = _allgather_base = _collective(
        "all_gather_single", c10d.AllgatherOptions, (0, 0)
    )
    all_gather_single_coalesced = allgather_into_tensor_coalesced = _collective(
        "all_gather_single_coalesced", c10d.AllgatherOptions, (1, 1)
    )
    reduce_scatter = _collective("reduce_scatter", c10d.ReduceScatterOptions, (1, 2), "op")
    reduce_scatter_single = _reduce_scatter_base = _collective(
        "reduce_scatter_single", c10d.ReduceScatterOptions, (0, 0), "op"
    )
    reduce_scatter_single_coalesced = reduce_scatter_tensor_coalesced = _collective(
        "reduce_scatter_single_coalesced", c10d.ReduceScatterOptions, (1, 1), "op"
    )
    alltoall = _collective("alltoall", c10d.AllToAllOptions, (1, 1))
    all_to_all_single = alltoall_base = _collective(
        "all_to_all_single", c10d.AllToAllOptions, (0, 0, 0, 0)
    )

    def send(self, tensors: list[Tensor], dstRank: int, tag: int) -> Work:
        return _call(self.group.send, tensors, dstRank, tag)

    def recv(self, tensors: list[Tensor], srcRank: int, tag: int) -> Work:
        return _call(self.group.recv, tensors, srcRank, tag)

    def recv_anysource(self, tensors: list[Tensor], tag: int) -> Work:
        return _call(self.group.recv, tensors, None, tag)

    def monitored_barrier(
        self, timeout: timedelta | None = None, wait_all_ranks: bool = False
    ) -> None:
        opts = c10d.BarrierOptions()
        opts.timeout = timeout or opts.timeout
        self.group.monitored_barrier(opts)

    def abort(self) -> None:
        self.group.abort()

    def shutdown(self) -> None:
        self.group.shutdown()

    def set_timeout(self, timeout: timedelta) -> None:
        self.group.set_timeout(timeout)

    def get_group_store(self) -> Any:
        return self._store

    def _get_sequence_number_for_group(self) -> int:
        return self.group.collectives

    @property
    def _device_types(self) -> list[torch.device]:
        # While it makes a group, PyTorch 2.15 takes any device to mean a backend that C++ can reach.
        is_made = self in dist.distributed_c10d._world.pg_map
        return [torch.device(kind) for kind in devices() if is_made]

    def _get_backend(self, device: torch.device) -> Any:
        if device.type not in devices():
            raise RuntimeError(f"No backend type associated with device type {device.type}")
        return self.group

    # PyTorch keeps these in a process group's backends, of which this has none.

    def getBackendName(self) -> str:
        return NAME

    def getGroupName(self) -> str:
        return self._name

    def setGroupName(self, name: str) -> None:
        self._name = name

    def getGroupDesc(self) -> str:
        return self._description

    def setGroupDesc(self, description: str) -> None:
        self._description = description
