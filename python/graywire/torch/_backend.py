"""PyTorch's collectives, each as one of Graywire's. The methods' names are PyTorch's."""

import contextlib
import math
import os
from collections.abc import Iterable, Sequence
from datetime import timedelta
from typing import Any

from torch import Tensor
from torch._C._distributed_c10d import Backend

from graywire import Communicator, Handle
from graywire._communicator import Starter
from graywire.torch._tensors import Flat, carried, only, op_for
from graywire.torch._work import Completer, Work

NAME = "graywire"

Tensors = list[Tensor]


class GraywireBackend(Backend):
    """One process group. Every call returns at once; PyTorch waits on the work if it is to block."""

    def __init__(
        self, communicator: Communicator, timeout: timedelta, is_default: bool = False
    ) -> None:
        super().__init__(communicator.rank, communicator.size)
        self.communicator = communicator
        self.is_default = is_default
        self.closed = False
        #: What to close when the group is destroyed.
        self.resources = contextlib.ExitStack()
        self._completer = Completer()
        #: How many have been called.
        self.collectives = 0
        # PyTorch always gives a timeout, so one that the launcher set would otherwise never count.
        self._deadline = None if os.environ.get("GRAYWIRE_DEADLINE") else timeout

    def getBackendName(self) -> str:
        return NAME

    @property
    def options(self) -> Any:
        return Backend.Options(NAME)

    def _get_sequence_number_for_group(self) -> int:
        return self.collectives

    def set_timeout(self, timeout: timedelta) -> None:
        self._deadline = timeout

    def abort(self) -> None:
        self.communicator.abandon()
        self.shutdown()

    def shutdown(self) -> None:
        self.closed = True
        self.resources.close()
        self._completer.stop()

    def barrier(self, opts: Any) -> Work:
        return self._work(self._start(opts).barrier(), None, [])

    def monitored_barrier(self, opts: Any, wait_all_ranks: bool = False) -> None:
        # Every barrier names the rank that did not come.
        self.barrier(opts).wait()

    def allreduce(self, tensors: Tensors, opts: Any) -> Work:
        return self.allreduce_coalesced([only(tensors)], opts)

    def allreduce_coalesced(self, tensors: Tensors, opts: Any) -> Work:
        flat = Flat(tensors, read=True)
        handle = self._start(opts).all_reduce(flat.buffer, op_for(opts, tensors[0]))
        return self._work(handle, flat, tensors)

    def reduce(self, tensors: Tensors, opts: Any) -> Work:
        flat = Flat([only(tensors)], read=True)
        handle = self._start(opts).reduce(flat.buffer, opts.rootRank, op_for(opts, tensors[0]))
        return self._work(handle, flat if self._is_root(opts) else None, tensors)

    def broadcast(self, tensors: Tensors, opts: Any) -> Work:
        flat = Flat([only(tensors)], read=self._is_root(opts))
        handle = self._start(opts).broadcast(flat.buffer, opts.rootRank)
        return self._work(handle, None if self._is_root(opts) else flat, tensors)

    def allgather(self, outputs: list[Tensors], inputs: Tensors, opts: Any) -> Work:
        return self._all_gather(self._blocks(only(outputs)), [only(inputs)], opts)

    def all_gather_single(self, output: Tensor, input: Tensor, opts: Any) -> Work:
        return self._all_gather([output], [input], opts)

    def allgather_coalesced(self, outputs: list[Tensors], inputs: Tensors, opts: Any) -> Work:
        return self._all_gather([tensor for block in outputs for tensor in block], inputs, opts)

    def all_gather_single_coalesced(self, outputs: Tensors, inputs: Tensors, opts: Any) -> Work:
        return self._together(
            self.all_gather_single(*pair, opts) for pair in zip(outputs, inputs, strict=True)
        )

    def reduce_scatter(self, outputs: Tensors, inputs: list[Tensors], opts: Any) -> Work:
        return self._reduce_scatter(only(outputs), self._blocks(only(inputs)), opts)

    def reduce_scatter_single(self, output: Tensor, input: Tensor, opts: Any) -> Work:
        return self._reduce_scatter(output, [input], opts)

    def reduce_scatter_single_coalesced(self, outputs: Tensors, inputs: Tensors, opts: Any) -> Work:
        return self._together(
            self.reduce_scatter_single(*pair, opts) for pair in zip(outputs, inputs, strict=True)
        )

    def gather(self, outputs: list[Tensors], inputs: Tensors, opts: Any) -> Work:
        return self._gather(
            self._blocks(only(outputs)) if self._is_root(opts) else [], only(inputs), opts
        )

    def gather_single(self, output: Tensor, input: Tensor, opts: Any) -> Work:
        return self._gather([output] if self._is_root(opts) else [], input, opts)

    def scatter(self, outputs: Tensors, inputs: list[Tensors], opts: Any) -> Work:
        source = Flat(self._blocks(only(inputs)), read=True).buffer if self._is_root(opts) else None
        target = Flat([only(outputs)], read=False)
        return self._work(
            self._start(opts).scatter(source, target.buffer, opts.rootRank), target, outputs
        )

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

        return self._all_to_all(
            [output], [input], runs(output, output_rows), runs(input, input_rows), opts
        )

    def alltoall(self, outputs: Tensors, inputs: Tensors, opts: Any) -> Work:
        receive, send = [t.numel() for t in outputs], [t.numel() for t in inputs]
        return self._all_to_all(outputs, inputs, receive, send, opts)

    def send(self, tensors: Tensors, to: int, tag: int) -> Work:
        handle = self._messages().send(Flat([only(tensors)], read=True).buffer, to, tag % 2**32)
        return Work([handle], [], tensors, None)

    def recv(self, tensors: Tensors, source: int | None, tag: int) -> Work:
        target = Flat([only(tensors)], read=False)
        return Work(
            [self._messages().receive(target.buffer, source, tag % 2**32)], [target], tensors, None
        )

    def recv_anysource(self, tensors: Tensors, tag: int) -> Work:
        return self.recv(tensors, None, tag)

    def _all_gather(self, outputs: Tensors, inputs: Tensors, opts: Any) -> Work:
        source, target = Flat(inputs, read=True), Flat(outputs, read=False)
        return self._work(
            self._start(opts).all_gather(source.buffer, target.buffer), target, outputs
        )

    def _reduce_scatter(self, output: Tensor, inputs: Tensors, opts: Any) -> Work:
        source, target = Flat(inputs, read=True), Flat([output], read=False)
        handle = self._start(opts).reduce_scatter(
            source.buffer, target.buffer, op_for(opts, output)
        )
        return self._work(handle, target, [output])

    def _gather(self, outputs: Tensors, input: Tensor, opts: Any) -> Work:
        source, target = Flat([input], read=True), Flat(outputs, read=False) if outputs else None
        handle = self._start(opts).gather(source.buffer, target and target.buffer, opts.rootRank)
        return self._work(handle, target, outputs)

    def _all_to_all(
        self, outputs: Tensors, inputs: Tensors, receive: list[int], send: list[int], opts: Any
    ) -> Work:
        source, target = Flat(inputs, read=True), Flat(outputs, read=False)
        _, parts = carried(inputs[0])
        send, receive = [count * parts for count in send], [count * parts for count in receive]
        handle = self._start(opts).all_to_all(source.buffer, target.buffer, send, receive)
        return self._work(handle, target, outputs)

    def _blocks(self, tensors: Tensors) -> Tensors:
        sizes = [tensor.numel() for tensor in tensors]
        if len(sizes) != self.size() or len(set(sizes)) != 1:
            raise ValueError(
                f"expected {self.size()} tensors of one size, but their sizes are {sizes}"
            )
        return tensors

    def _is_root(self, opts: Any) -> bool:
        return bool(opts.rootRank == self.communicator.rank)

    def _start(self, opts: Any) -> Starter:
        self.collectives += 1
        deadline = opts.timeout if opts.timeout > timedelta() else self._deadline
        return Starter(self.communicator, deadline, awaited=not opts.asyncOp)

    def _messages(self) -> Starter:
        return Starter(self.communicator, self._deadline)

    def _work(self, handle: Handle, target: Flat | None, tensors: Sequence[Tensor]) -> Work:
        return Work([handle], [target] if target else [], tensors, self._completer)

    def _together(self, works: Iterable[Work]) -> Work:
        works = list(works)
        return Work(
            [handle for work in works for handle in work.handles],
            [target for work in works for target in work.targets],
            [tensor for work in works for tensor in work.tensors],
            self._completer,
        )
