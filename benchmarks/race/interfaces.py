"""Each collective as a user of PyTorch makes it, and as a user of NumPy does."""

from typing import Any

import ml_dtypes
import torch
import torch.distributed as dist
from torch import Tensor

import graywire


def skewed(elements: int, size: int) -> list[int]:
    """How many of each rank's so many elements go to each rank."""
    rest = [elements >> (rank + 1) for rank in range(1, size)]
    return [elements - sum(rest), *rest]


class PyTorch:
    def __init__(self, backend: str) -> None:
        dist.init_process_group(backend)
        self.rank, self.size = dist.get_rank(), dist.get_world_size()

    def allocate(self, elements: int, dtype: torch.dtype) -> Tensor:
        """As DDP allocates a bucket: by the backend if that offers to, or else as any tensor."""
        cpu = torch.device("cpu")
        backend = dist.distributed_c10d._get_default_group()._get_backend(cpu)
        if backend.supports_tensor_alloc(cpu):
            return backend.allocate_tensor(elements, dtype=dtype, device=cpu)
        return torch.empty(elements, dtype=dtype)

    def operand(self, tensor: Tensor) -> Any:
        return tensor

    def call(self, operation: str, given: list[Any], result: Any) -> None:
        if operation == "all_reduce":
            dist.all_reduce(given[0])
        elif operation == "buckets":
            for work in [dist.all_reduce(it, async_op=True) for it in given]:
                work.wait()
        elif operation == "broadcast":
            dist.broadcast(given[0], 0)
        elif operation == "reduce_scatter":
            dist.reduce_scatter_tensor(result, given[0])
        elif operation == "all_gather":
            dist.all_gather_into_tensor(result, given[0])
        elif operation == "all_to_all":
            dist.all_to_all_single(result, given[0])
        elif operation == "skewed":
            splits = skewed(len(given[0]), self.size)
            dist.all_to_all_single(result, given[0], [splits[self.rank]] * self.size, splits)
        else:
            send = dist.P2POp(dist.isend, given[0], (self.rank + 1) % self.size)
            receive = dist.P2POp(dist.irecv, result, (self.rank - 1) % self.size)
            for work in dist.batch_isend_irecv([send, receive]):
                work.wait()

    def barrier(self) -> None:
        dist.barrier()

    def gather(self, mine: Tensor) -> Tensor:
        everyones = mine.new_empty(self.size * len(mine))
        dist.all_gather_into_tensor(everyones, mine)
        return everyones.view(self.size, -1)

    def close(self) -> None:
        dist.destroy_process_group()


class NumPy:
    def __init__(self) -> None:
        self._comm = graywire.init()
        self.rank, self.size = self._comm.rank, self._comm.size

    def allocate(self, elements: int, dtype: torch.dtype) -> Tensor:
        return torch.from_numpy(self._comm.empty(elements * dtype.itemsize, "u1")).view(dtype)

    def operand(self, tensor: Tensor) -> Any:
        if tensor.dtype == torch.bfloat16:
            return tensor.view(torch.int16).numpy().view(ml_dtypes.bfloat16)
        return tensor.numpy()

    def call(self, operation: str, given: list[Any], result: Any) -> None:
        comm = self._comm
        if operation == "all_reduce":
            comm.all_reduce(given[0])
        elif operation == "buckets":
            for handle in [comm.start.all_reduce(it) for it in given]:
                handle.wait()
        elif operation == "broadcast":
            comm.broadcast(given[0], 0)
        elif operation == "skewed":
            splits = skewed(len(given[0]), self.size)
            comm.all_to_all(given[0], result, splits, [splits[self.rank]] * self.size)
        elif operation == "send_recv":
            receive = comm.start.receive(result, (self.rank - 1) % self.size)
            comm.start.send(given[0], (self.rank + 1) % self.size).wait()
            receive.wait()
        else:
            getattr(comm, operation)(given[0], result)

    def barrier(self) -> None:
        self._comm.barrier()

    def gather(self, mine: Tensor) -> Tensor:
        everyones = mine.new_empty(self.size * len(mine))
        self._comm.all_gather(mine.numpy(), everyones.numpy())
        return everyones.view(self.size, -1)

    def close(self) -> None:
        self._comm.close()
