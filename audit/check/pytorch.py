"""What rank.py needs to call through PyTorch."""
import datetime, os, types, zlib

import graywire.torch
import torch
import torch.distributed as dist

import oracle

torch.set_num_threads(1)


class Group:
    """The default process group, with the names of a communicator, so that a caller can use either."""
    failure = None  # No call waits for the job to be whole.

    def __init__(self, deadline, join_timeout):
        os.environ["GRAYWIRE_JOIN_TIMEOUT"] = str(join_timeout)
        graywire.torch.init_process_group(timeout=datetime.timedelta(seconds=deadline))
        self.resync, self.start = graywire.torch.recover, types.SimpleNamespace(all_reduce=lambda array, step: self.all_reduce(array, step=step, async_op=True))

    def all_reduce(self, array, op="sum", step=None, async_op=False):
        graywire.torch.label(step)
        return dist.all_reduce(torch.from_numpy(array), getattr(dist.ReduceOp, op.upper()), async_op=async_op)

    def send(self, array, to):
        dist.send(torch.from_numpy(array), to)

    def receive(self, array, source):
        dist.recv(torch.from_numpy(array), source)


class Model(torch.nn.Module):
    """Its gradient is its input, and a buffer counts its steps."""

    def __init__(self):
        super().__init__()
        self.weights = torch.nn.Parameter(torch.zeros(oracle.WEIGHTS, dtype=torch.float64))
        self.register_buffer("steps", torch.zeros(1))

    def forward(self, gradient):
        self.steps += 1
        return self.weights @ gradient


def train(seed, every, before_step, after_step):
    """Never returns. After each step it tells the step, the buffer's count and the weights' digest. Snapshots are where a host that loses power loses them."""
    def build():
        model = torch.nn.parallel.DistributedDataParallel(Model())
        optimizer = torch.optim.SGD(model.parameters(), lr=1, momentum=0.5)

        def step(n):
            before_step()
            model(torch.from_numpy(oracle.gradient(seed, n, dist.get_rank()))).backward()
            optimizer.step()
            optimizer.zero_grad()
            after_step(n, int(model.module.steps), zlib.crc32(model.module.weights.detach().numpy()))
        return graywire.torch.Run(step, dict(model=model, optimizer=optimizer), ignore=[before_step, after_step, "oracle"])
    graywire.torch.train(build, 10 ** 9, every=every, memory=os.environ["TMPDIR"])
