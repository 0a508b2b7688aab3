"""Trains on a GPU through a gray NIC and a dead one, and compares the weights with a fault-free run's.

    train.py plugin --plugin target/release/libnccl_net_graywire.so

`plugin` is NCCL through the plugin, `socket` is NCCL on its own transport, and `graywire` and `gloo`
take CUDA tensors themselves. Each host is a namespace, and each rank has an NCCL_HOSTID of its own, so
one GPU serves them all, by turns.
"""

import argparse
import hashlib
import itertools
import os
import statistics
import sys
import tempfile
import threading
import time
from datetime import timedelta
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "python/checks"))

from namespaces import Network, Place

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("kind", choices=["plugin", "socket", "graywire", "gloo"])
parser.add_argument("--plugin", type=Path)
parser.add_argument("--hosts", type=int, default=3)
parser.add_argument("--ranks", type=int, default=1, help="on each host")
parser.add_argument("--rails", type=int, default=4)
parser.add_argument("--mbits", type=int, default=2000, help="each NIC's rate, or 0 for no limit")
parser.add_argument("--loss", type=float, nargs="*", default=[0.5, 5, 100], help="percents")
parser.add_argument("--wrap", nargs="*", default=["ddp", "fsdp2"])
parser.add_argument("--steps", type=int, default=16)
parser.add_argument(
    "--sizes", type=int, nargs="*", default=[4096, 25 << 20], help="all-reduces to time"
)
parser.add_argument(
    "--cut", action="store_true", help="at the end, cut every NIC and expect an error"
)
parser.add_argument(
    "--loopback", choices=["apart", "together"], help="on one server or not, with no NICs"
)
parser.add_argument(
    "--gradients", type=int, help="times an all-reduce of so many random bf16 bytes"
)
parser.add_argument("--device", default="cuda")
parser.add_argument("--give-up", type=float, default=300)
args = parser.parse_args()


def launch(folder: str, network: Network) -> int:
    for host in network.hosts if args.mbits else []:
        for nic in network.interfaces:
            host.limit(nic, args.mbits)
    variables = {
        "SWITCH": str(network.switch.pid),
        "LOCAL_RANK": "0",
        "WORLD_SIZE": str(args.hosts * args.ranks),
        "MASTER_ADDR": "10.0.0.1",
        "MASTER_PORT": "29500",
        "GLOO_SOCKET_IFNAME": ",".join(network.interfaces),
        "GRAYWIRE_INTERFACES": ",".join(network.interfaces),
        "GRAYWIRE_KEY": os.urandom(16).hex(),
        "GRAYWIRE_DEADLINE": "5" if args.cut else "60",
        "NCCL_SOCKET_IFNAME": "manage" if args.kind == "plugin" else "nic",
        "CUBLAS_WORKSPACE_CONFIG": ":4096:8",
        "OMP_NUM_THREADS": "1",
    }
    if args.kind == "plugin":
        Path(folder, "libnccl-net-graywire.so").symlink_to(args.plugin.resolve())
        path = f"{folder}:{os.environ.get('LD_LIBRARY_PATH', '')}"
        variables |= {
            "NCCL_NET_PLUGIN": "graywire",
            "NCCL_NET": "graywire",
            "LD_LIBRARY_PATH": path,
        }
    if args.loopback:
        variables |= {
            "MASTER_ADDR": "127.0.0.1",
            "GLOO_SOCKET_IFNAME": "lo",
            "GRAYWIRE_INTERFACES": "lo",
        }
    ranks = [
        network.hosts[0 if args.loopback else host].start(
            *(sys.executable, "-u", *sys.argv),
            env=os.environ
            | variables
            | {"RANK": str(rank), "NCCL_HOSTID": f"host{rank}"}
            | {"GRAYWIRE_SERVER": "all" if args.loopback == "together" else f"host{host}"},
        )
        for rank, host in enumerate(sorted([*range(args.hosts)] * args.ranks))
    ]
    end = time.monotonic() + args.give_up
    while time.monotonic() < end and any(rank.poll() is None for rank in ranks):
        time.sleep(0.1)
    codes = [rank.poll() for rank in ranks]
    print(f"{args.kind}: exit codes {codes} (None: it hung)")
    for rank in ranks:
        rank.kill()
        rank.wait()
    return any(code != 0 for code in codes)


if "RANK" not in os.environ:
    with tempfile.TemporaryDirectory() as scratch, Network(args.hosts, args.rails, 9000) as site:
        sys.exit(launch(scratch, site))
switch = Place(int(os.environ["SWITCH"]))

import torch  # noqa: E402
import torch.distributed as dist  # noqa: E402
from torch import nn  # noqa: E402
from torch.distributed.fsdp import fully_shard  # noqa: E402


def say(text: str) -> None:
    if rank == 0:
        print(f"{args.kind}: {text}")


def settle() -> float:
    if args.device == "cuda":
        torch.cuda.synchronize()
    return time.monotonic()


def check_collectives(group: dist.ProcessGroup | None) -> None:
    """Sizes that take NCCL through each of its protocols."""
    for count in (1, 1000, 100_000, 3_000_001):
        base = torch.arange(count) % 1009
        everyone = torch.cat([base + peer for peer in range(size)])
        dist.all_reduce(total := base + rank, group=group)
        assert total.equal(everyone.view(size, -1).sum(0))
        dist.all_gather_into_tensor(
            gathered := torch.empty_like(everyone), base + rank, group=group
        )
        assert gathered.equal(everyone)
        dist.reduce_scatter_tensor(own := torch.empty_like(base), everyone, group=group)
        assert own.equal((base + rank) * size)
        dist.all_to_all_single(gathered, everyone + 10 * rank, group=group)
        assert gathered.equal(torch.cat([base + rank + 10 * peer for peer in range(size)]))


def time_all_reduce(size_bytes: int, device: str) -> None:
    times = []
    for step in range(12):
        values = torch.full((size_bytes // 4,), float(rank + step), device=device)
        dist.barrier()
        start = settle()
        dist.all_reduce(values)
        times.append(settle() - start)
        assert (values == size * step + sum(range(size))).all()
    say(
        f"all-reduce of {size_bytes} bytes on {device}: {statistics.median(times[2:]) * 1e3:.2f} ms"
    )


def time_gradients(size_bytes: int) -> None:
    """Unlike whole numbers, these make partial sums of the usual length."""

    def gradients(peer: int) -> torch.Tensor:
        torch.manual_seed(peer)
        return torch.randn(size_bytes // 2).bfloat16()

    own, total, times = gradients(rank), sum(gradients(peer).double() for peer in range(size)), []
    for _ in range(7):
        values = own.clone()
        settle()
        dist.barrier()
        start = settle()
        dist.all_reduce(values)
        times.append((settle() - start) * 1e3)
        # Other libraries round after each term.
        allowed = (total.bfloat16() - total).abs() if args.kind == "graywire" else size / 16
        assert ((values - total).abs() <= allowed).all()
    least, _, median, _, most = sorted(times[2:])
    say(
        f"all-reduce of {size_bytes} bytes of gradients: {median:.1f} ms ({least:.1f} to {most:.1f})"
    )


def train(wrap: str, loss: float) -> str:
    """Returns a digest of this rank's weights. The fault begins in the middle of a step."""
    torch.manual_seed(0)
    layers = [nn.TransformerEncoderLayer(384, 6, 1536, 0.0, batch_first=True) for _ in range(4)]
    model = nn.Sequential(nn.Linear(64, 384), *layers, nn.Linear(384, 64))
    if wrap == "ddp":
        model = nn.parallel.DistributedDataParallel(model, bucket_cap_mb=8)
    else:
        for part in [*layers, model]:
            fully_shard(part, mesh=mesh)
    optimizer, ends, losses = torch.optim.AdamW(model.parameters(), 3e-4), [settle()], []
    onset = args.steps // 2
    for step in range(args.steps):
        torch.manual_seed(step * size + rank)
        batch = torch.randn(8, 32, 64)
        if step == onset and rank == 0 and loss:
            threading.Timer(0.01, switch.drop, [["h1-nic1"], loss / 100]).start()
        optimizer.zero_grad()
        losses.append(nn.functional.mse_loss(model(batch), batch.flip(2)))
        losses[-1].backward()
        optimizer.step()
        ends.append(settle())
    dist.barrier()
    times = [(b - a) * 1e3 for a, b in itertools.pairwise(ends)]
    say(
        f"{wrap}, {loss}% lost: steps of {statistics.median(times[2:onset]):.0f} ms, then"
        f" {statistics.median(times[onset:]):.0f} and at worst {max(times[onset:]):.0f};"
        f" loss {losses[0].item():.3f} to {losses[-1].item():.3f}"
    )
    if rank == 0 and loss:
        say(f"the switch dropped {switch.dropped()} frames")
        switch.mend()
    local = (it.to_local() if wrap == "fsdp2" else it for it in model.parameters())
    return hashlib.sha256(b"".join(it.detach().cpu().numpy().tobytes() for it in local)).hexdigest()


torch.use_deterministic_algorithms(True)
torch.utils.deterministic.fill_uninitialized_memory = False
backend = "nccl" if args.kind in ("plugin", "socket") else args.kind
dist.init_process_group(backend, timeout=timedelta(seconds=60))
rank, size = dist.get_rank(), dist.get_world_size()
mesh = dist.DeviceMesh.from_group(dist.group.WORLD, args.device)
torch.set_default_device(args.device)
say(f"PyTorch {torch.__version__}, NCCL {torch.cuda.nccl.version()}")
if args.kind != "gloo":
    check_collectives(None)
    check_collectives(another := dist.new_group())
    dist.destroy_process_group(another)
    say("the collectives are right")
for size_bytes in args.sizes:
    for device in [args.device] if backend == "nccl" else sorted({args.device, "cpu"}):
        time_all_reduce(size_bytes, device)
if args.gradients:
    time_gradients(args.gradients)
for wrap in args.wrap:
    twin = train(wrap, 0)
    for percent in args.loss:
        assert train(wrap, percent) == twin, "the weights differ"
        say("the weights are the same, bit for bit")
if args.cut:
    dist.barrier()
    if rank == 0:
        switch.drop(["h1-nic*"], 1)
    time.sleep(1)
    print(f"rank {rank} calls at {time.strftime('%T')}, with no NIC left")
    dist.all_reduce(torch.ones(1 << 20))
    settle()
dist.destroy_process_group()
