"""PyTorch's collectives, each as one of Graywire's. The methods' names are PyTorch's."""

import functools
import math
import sys
from collections.abc import Callable, Sequence
from datetime import timedelta
from typing import Any

import torch
from torch import Tensor

from graywire import Buffer, Communicator, Handle
from graywire._calls import describe
from graywire._communicator import Starter
from graywire._native import on_unwinding
from graywire.torch import _sparse
from graywire.torch._arena import in_arena
from graywire.torch._callbacks import check_ordered
from graywire.torch._completer import Completer
from graywire.torch._copies import has_copies
from graywire.torch._cuda import refuse_capture
from graywire.torch._operation import Operation
from graywire.torch._plain import PlainOperation, PlainWork, finished_work
from graywire.torch._profiling import profile
from graywire.torch._stream import Stream
from graywire.torch._synchronize import note_call
from graywire.torch._tensors import (
    Flat,
    Results,
    carried,
    contribution,
    in_blocks,
    in_place,
    only,
    op_for,
)
from graywire.torch._timeouts import given
from graywire.torch._untraced import untraced
from graywire.torch._work import IS_RECORDED, CollectiveWork, Work

Tensors = list[Tensor]
#: A tensor for each rank, for none, or for those that are named.
Blocks = Tensors | dict[int, Tensor]


@untraced
class Collectives:
    """Those of one group. A call's error is raised by its work, which PyTorch waits on if it blocks."""

    def __init__(self, communicator: Communicator) -> None:
        self.communicator = communicator
        self.stream = Stream(communicator)
        self._completer = Completer(runs_callbacks=True)
        #: How many have been called.
        self.collectives = 0
        #: Whether its errors decide a vote on the step, as under torchft, and stop no program.
        self.is_voted_on = False
        #: That of a call which has no timeout of its own. ``None`` leaves it to the communicator.
        self._deadline: timedelta | None = None

    def size(self) -> int:
        return self.communicator.size

    def barrier(self, opts: Any) -> Work:
        work = self._run_plain("barrier", None, None, opts)
        return work or self._run("barrier", [self._barrier(opts)], [], opts)

    def monitored_barrier(self, opts: Any, wait_all_ranks: bool = False) -> None:
        opts.timeout = given(opts.timeout) or timedelta()
        # Every barrier names the rank that did not come.
        self._run("barrier", [self._barrier(opts)], [], None).wait()

    def allreduce(self, tensors: Tensors, opts: Any) -> Work:
        tensor = only(tensors)
        if work := self._run_plain("all_reduce", tensor, tensor, opts):
            return work
        return (self.allreduce_sparse if tensor.is_sparse else self._all_reduce)(tensors, opts)

    def allreduce_sparse(self, tensors: Tensors, opts: Any) -> Work:
        if opts.reduceOp.op.name != "SUM" or only(tensors).device.type != "cpu":
            raise ValueError("sparse tensors can only be summed, and only on the CPU")
        op_for(opts, tensors[0])
        operations = _sparse.all_reduce(tensors[0], lambda: self._calls(opts))
        return self._run("sparse_all_reduce", operations, tensors, opts)

    def allreduce_coalesced(self, tensors: Tensors, opts: Any) -> Work:
        work = self._run_alone("all_reduce", tensors, tensors, opts)
        return work or self._all_reduce(tensors, opts)

    def _all_reduce(self, tensors: Tensors, opts: Any) -> Work:
        meaning = in_blocks(tensors)
        on_gpu = in_arena(self.communicator, tensors, opts, meaning)
        source, target = (on_gpu, on_gpu) if on_gpu else in_place(tensors, opts, meaning)
        call = describe("all_reduce", source.buffer, target.buffer, op=op_for(opts, tensors[0]))
        operation = Operation(self._calls(opts)._make(call, None), source, target)
        return self._run("all_reduce", [operation], tensors, opts)

    def reduce(self, tensors: Tensors, opts: Any) -> Work:
        source, target = in_place([only(tensors)], opts)
        op, root = op_for(opts, tensors[0]), opts.rootRank
        if self._is_root(opts):
            call = describe("reduce", source.buffer, target.buffer, root=root, op=op)
            operation = Operation(self._calls(opts)._make(call, None), source, target)
        else:
            operation = Operation(self._calls(opts).reduce(source.buffer, root, op), source, None)
        return self._run("reduce", [operation], tensors, opts)

    def broadcast(self, tensors: Tensors, opts: Any) -> Work:
        tensor = only(tensors)
        if work := self._run_plain("broadcast", tensor, tensor, opts):
            return work
        flat = Flat([tensor])
        handle = self._calls(opts).broadcast(flat.buffer, opts.rootRank)
        source, target = (flat, None) if self._is_root(opts) else (None, flat)
        return self._run("broadcast", [Operation(handle, source, target)], tensors, opts)

    def allgather(self, outputs: list[Tensors], inputs: Tensors, opts: Any) -> Work:
        blocks, own = self._blocks(only(outputs)), only(inputs)
        if _are_equal(blocks):
            return self.allgather_coalesced([blocks], [own], opts)
        return self._exchange("all_gather", blocks, [own] * self.size(), opts)

    def all_gather_single(self, output: Tensor, input: Tensor, opts: Any) -> Work:
        work = self._run_plain("all_gather", input, output, opts)
        return work or self.all_gather_single_coalesced([output], [input], opts)

    def allgather_coalesced(self, outputs: list[Tensors], inputs: Tensors, opts: Any) -> Work:
        tensors = [tensor for block in outputs for tensor in block]
        if len(inputs) > 1 and any(in_blocks(block) != in_blocks(inputs) for block in outputs):
            raise ValueError("each rank's list of outputs must have the sizes of the inputs")
        return self._run("all_gather", [self._all_gather(tensors, inputs, opts)], tensors, opts)

    def all_gather_single_coalesced(self, outputs: Tensors, inputs: Tensors, opts: Any) -> Work:
        def call(source: Buffer, target: Buffer, _output: Tensor) -> Handle:
            return self._calls(opts).all_gather(source, target)

        work = self._run_alone("all_gather", inputs, outputs, opts)
        return work or self._run("all_gather", _coalesce(outputs, inputs, call), outputs, opts)

    def reduce_scatter(self, outputs: Tensors, inputs: list[Tensors], opts: Any) -> Work:
        blocks = self._blocks(only(inputs))
        make = self._reduce_scatter if _are_equal(blocks) else self._reduce_scatter_unequal
        return self._run("reduce_scatter", [make(only(outputs), blocks, opts)], outputs, opts)

    def reduce_scatter_single(self, output: Tensor, input: Tensor, opts: Any) -> Work:
        work = self._run_plain("reduce_scatter", input, output, opts)
        return work or self.reduce_scatter_single_coalesced([output], [input], opts)

    def reduce_scatter_single_coalesced(self, outputs: Tensors, inputs: Tensors, opts: Any) -> Work:
        def call(source: Buffer, target: Buffer, output: Tensor) -> Handle:
            return self._calls(opts).reduce_scatter(source, target, op_for(opts, output))

        if work := self._run_alone("reduce_scatter", inputs, outputs, opts):
            return work
        operations = _coalesce(outputs, inputs, call, functools.partial(contribution, opts))
        return self._run("reduce_scatter", operations, outputs, opts)

    def gather(self, outputs: list[Tensors], inputs: Tensors, opts: Any) -> Work:
        """Only the root knows whether the blocks are of one size, so all take it that they are not."""
        own = only(inputs)
        blocks = self._blocks(only(outputs)) if self._is_root(opts) else []
        return self._exchange("gather", blocks, {opts.rootRank: own}, opts)

    def gather_single(self, output: Tensor, input: Tensor, opts: Any) -> Work:
        outputs = [output] if self._is_root(opts) else []
        source, target = Flat([input]), Flat(outputs) if outputs else None
        handle = self._calls(opts).gather(source.buffer, target and target.buffer, opts.rootRank)
        return self._run("gather", [Operation(handle, source, target)], outputs, opts)

    def scatter(self, outputs: Tensors, inputs: list[Tensors], opts: Any) -> Work:
        own = only(outputs)
        blocks = self._blocks(only(inputs)) if self._is_root(opts) else []
        return self._exchange("scatter", {opts.rootRank: own}, blocks, opts)

    def all_to_all_single(
        self,
        output: Tensor,
        input: Tensor,
        output_rows: list[int],
        input_rows: list[int],
        opts: Any,
    ) -> Work:
        def runs(tensor: Tensor, rows: list[int]) -> list[int]:
            rows = rows or [len(tensor) // self.size()] * self.size()
            return [count * math.prod(tensor.shape[1:]) for count in rows]

        receive, send = runs(output, output_rows), runs(input, input_rows)
        if work := self._run_plain("all_to_all", input, output, opts, (send, receive)):
            return work
        operation = self._all_to_all([output], [input], receive, send, opts)
        return self._run("all_to_all", [operation], [output], opts)

    def alltoall(self, outputs: Tensors, inputs: Tensors, opts: Any) -> Work:
        return self._exchange("all_to_all", self._blocks(outputs), self._blocks(inputs), opts)

    def _all_gather(self, outputs: Tensors, inputs: Tensors, opts: Any) -> Operation:
        blocks = in_blocks(inputs)
        source, target = Flat(inputs, blocks), Flat(outputs, blocks)
        return Operation(self._calls(opts).all_gather(source.buffer, target.buffer), source, target)

    def _barrier(self, opts: Any) -> Operation:
        """A timeout of its own runs from now, even if it is held back."""
        refuse_capture()
        operation = Operation(self._calls(opts).barrier(), None, None)
        if opts.timeout > timedelta():
            operation.begin_deadline()
        return operation

    def _reduce_scatter(self, output: Tensor, inputs: Tensors, opts: Any) -> Operation:
        source, target, op = contribution(opts, inputs), Flat([output]), op_for(opts, output)
        handle = self._calls(opts).reduce_scatter(source.buffer, target.buffer, op)
        return Operation(handle, source, target)

    def _reduce_scatter_unequal(self, output: Tensor, inputs: Tensors, opts: Any) -> Operation:
        """An all-reduce, of whose result each rank keeps its own block."""
        rank, sizes = self.communicator.rank, [tensor.numel() for tensor in inputs]
        if output.numel() != sizes[rank] or output.dtype != inputs[rank].dtype:
            raise ValueError(f"the output must have the size and the type of input {rank}")
        before, after = (
            output.new_empty(sum(sizes[:rank])),
            output.new_empty(sum(sizes[rank + 1 :])),
        )
        blocks = f"{in_blocks(inputs)} for reduce_scatter"
        source, target = contribution(opts, inputs, blocks), Flat([before, output, after], blocks)
        call = describe("all_reduce", source.buffer, target.buffer, op=op_for(opts, output))
        return Operation(self._calls(opts)._make(call, None), source, target)

    def _exchange(self, name: str, outputs: Blocks, inputs: Blocks, opts: Any) -> Work:
        """An all-to-all, in which a rank may have nothing to give or to take."""
        taken, sent = (b if isinstance(b, dict) else dict(enumerate(b)) for b in (outputs, inputs))
        if not all(0 <= peer < self.size() for peer in [*taken, *sent]):
            raise ValueError(f"there is no rank {opts.rootRank} in a group of {self.size()}")
        receive, send = (
            [blocks[peer].numel() if peer in blocks else 0 for peer in range(self.size())]
            for blocks in (taken, sent)
        )
        targets, sources = list(taken.values()), list(sent.values())
        nothing = [] if targets and sources else [(targets or sources)[0].new_empty(0)]
        meaning = "" if name == "all_to_all" else f"for {name}"
        operation = self._all_to_all(
            targets or nothing, sources or nothing, receive, send, opts, meaning
        )
        return self._run(name, [operation], targets, opts)

    def _all_to_all(
        self,
        outputs: Tensors,
        inputs: Tensors,
        receive: list[int],
        send: list[int],
        opts: Any,
        meaning: str = "",
    ) -> Operation:
        source, target = Flat(inputs, meaning), Flat(outputs, meaning)
        _, parts = carried(inputs[0])
        send, receive = [count * parts for count in send], [count * parts for count in receive]
        handle = self._calls(opts).all_to_all(source.buffer, target.buffer, send, receive)
        return Operation(handle, source, target)

    def _blocks(self, tensors: Tensors) -> Tensors:
        if len(tensors) != self.size():
            raise ValueError(f"expected {self.size()} tensors, one a rank, not {len(tensors)}")
        return tensors

    def _is_root(self, opts: Any) -> bool:
        return bool(opts.rootRank == self.communicator.rank)

    def _calls(self, opts: Any) -> Starter:
        check_ordered()
        self.collectives += 1
        return Starter(self.communicator, self._deadline_for(opts), lazy=True)

    def _deadline_for(self, opts: Any) -> timedelta | None:
        timeout: timedelta = opts.timeout
        return timeout if timeout > timedelta() else self._deadline

    def _run(
        self, name: str, operations: Sequence[Operation], tensors: Tensors, opts: Any | None
    ) -> Work:
        work = CollectiveWork(self.stream, operations, tensors, self._completer)
        profile(name, operations, tensors)
        blocking = opts is None or not opts.asyncOp

        def then() -> None:
            work.prepare_for_recorder()
            if not blocking:
                note_call(self.stream, operations, is_told=self.is_voted_on)

        self.stream.run(operations, blocking=blocking, then=then)
        return work

    def _run_alone(self, name: str, inputs: Tensors, outputs: Tensors, opts: Any) -> Work | None:
        """Functional collectives make a coalesced call of a single one."""
        is_alone = len(inputs) == len(outputs) == 1
        return self._run_plain(name, inputs[0], outputs[0], opts) if is_alone else None

    def _run_plain(
        self,
        name: str,
        input: Tensor | None,
        output: Tensor | None,
        opts: Any,
        runs: tuple[list[int], list[int]] | None = None,
    ) -> Work | None:
        """Leaves the call to the extension module, if it needs no copy and is not held back."""
        if has_copies() or torch.autograd._profiler_enabled():
            return None
        comm = self.communicator
        refuse_capture()
        check_ordered()
        native = comm._native.of_tensors(
            name, (input, output), opts, runs, comm.step, self._deadline
        )
        if not native:
            return None
        call, blocking = PlainOperation(native, comm), not opts.asyncOp
        tensors = [] if output is None else [output]
        # It is made first, since each line of Python costs far more once the frame is watched.
        finished = finished_work(sys._getframe(1).f_back) if blocking else None
        work = finished or PlainWork(self.stream, [call], tensors, self._completer)
        self.collectives += 1
        if not self.stream.run_bare(call, blocking=blocking, is_recorded=IS_RECORDED):
            self.collectives -= 1
            return None
        if finished and not call.has_succeeded:
            work = PlainWork(self.stream, [call], tensors, self._completer)
            on_unwinding(call.fence)
        return work


def _coalesce(
    outputs: Tensors,
    inputs: Tensors,
    call: Callable[[Buffer, Buffer, Tensor], Handle],
    source_of: Callable[[Tensors, str], Flat] = Flat,
) -> list[Operation]:
    """A call for each pair. They commit in order, so the last one's outcome is that of the whole."""
    count = len(outputs)
    parts: list[tuple[Handle, Flat, Flat]] = []
    for output, input in zip(outputs, inputs, strict=True):
        meaning = f"as part {len(parts) + 1} of {count}" if count > 1 else ""
        source, target = source_of([input], meaning), Flat([output], meaning, copies=count > 1)
        parts.append((call(source.buffer, target.buffer, output), source, target))
    if count < 2:
        return [Operation(*part) for part in parts]
    *earlier, (handle, source, _) = parts
    last = Operation(handle, source, Results([target for _, _, target in parts]))
    return [*(Operation(handle, source, None) for handle, source, _ in earlier), last]


def _are_equal(blocks: Tensors) -> bool:
    return len({block.numel() for block in blocks}) == 1
