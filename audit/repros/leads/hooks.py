import rig
import time
import torch
import torch._dynamo
import torch.distributed as dist
from torch import nn
from torch.nn.parallel import DistributedDataParallel as DDP
from torch.distributed.algorithms.ddp_comm_hooks import default_hooks as H
import torch.distributed.nn.functional as DF


def own(state, bucket):
    return (
        dist.all_reduce(bucket.buffer().div_(2), async_op=True)
        .get_future()
        .then(lambda f: f.value()[0])
    )


def experts(hook):
    """Each rank uses one expert. A layer's backward pass sums over another group."""

    def main(rank):
        group = dist.new_group(timeout=rig.timedelta(seconds=5))
        torch.manual_seed(0)

        class Net(nn.Module):
            def __init__(s):
                super().__init__()
                s.experts = nn.ModuleList(nn.Linear(600, 600) for _ in range(2))
                s.head = nn.Linear(600, 600)

            def forward(s, x):
                return s.head(DF.all_reduce(s.experts[rank](x), group=group))

        m = DDP(Net(), find_unused_parameters=True, bucket_cap_mb=1)
        m.register_comm_hook(None, hook)
        for n in range(3):  # noqa: B007
            m(torch.ones(2, 600)).sum().backward()
        return sum(p.grad.sum().item() for p in m.parameters())

    return main


def slow(pause):
    """Two sums for each bucket, the second from a callback, which is slow on rank 1."""

    def main(rank):
        torch.manual_seed(0)
        m = DDP(nn.Sequential(*(nn.Linear(8, 8, bias=False) for _ in range(4))), bucket_cap_mb=1e-4)

        def hook(state, bucket):
            is_slow = rank == 1 and n == 3 and bucket.index() == 0
            if rank == 0:
                time.sleep(0.02)

            def again(f):
                is_slow and time.sleep(pause)
                dist.all_reduce(x := f.value()[0].div_(4))
                return x

            return dist.all_reduce(bucket.buffer(), async_op=True).get_future().then(again)

        m.register_comm_hook(None, hook)
        for n in range(4):  # noqa: B007
            m.zero_grad()
            m(torch.ones(2, 8) + rank).sum().backward()
        return [round(p.grad.sum().item(), 4) for p in m.parameters()]

    return main


if __name__ == "__main__":
    for b in "gloo", "graywire":
        for k, f in dict(
            own=experts(own), plain=experts(H.allreduce_hook), s0=slow(0), s3=slow(0.3), s10=slow(1)
        ).items():
            print(b, k, rig.run(f, backend=b, timeout=5, limit=12), flush=True)
