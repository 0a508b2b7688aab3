"""What saves and loads take, beside PyTorch's own, and how soon a job goes on after a silent host.

Each host is a launcher on the loopback with a memory of its own, and there is one spare. The folder is
in the working directory, and its loads come from the page cache. Every load is checked.
"""

import argparse
import contextlib
import os
import signal
import socket
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

TENSORS = 64


def rank(options: argparse.Namespace) -> None:
    import torch
    import torch.distributed as dist
    import torch.distributed.checkpoint as dcp
    from torch.distributed.tensor import DTensor, Shard

    from graywire.torch.checkpoint import Reader, Writer

    dist.init_process_group(options.backend)
    launcher, own = int(os.environ["GRAYWIRE_SUPERVISOR"].split()[0]), dist.get_rank()
    folder, memory = Path(options.folder), Path(options.memory, str(launcher))
    mesh = dist.DeviceMesh("cpu", list(range(dist.get_world_size())))
    shards = [torch.empty(options.megabytes * 10**6 // 4 // TENSORS) for _ in range(TENSORS)]
    state = {str(at): DTensor.from_local(it, mesh, [Shard(0)]) for at, it in enumerate(shards)}
    times = defaultdict[str, list[float]](list)

    def fill(turn: int) -> None:
        for at, it in enumerate(shards):
            it.fill_(turn * 2**16 + own * TENSORS + at)

    def load(reader: Any, turn: int) -> None:
        fill(-1)
        timed(f"load, {type(reader).__name__}", lambda: dcp.load(state, storage_reader=reader))
        ends = ((it.min(), it.max()) for it in shards)
        assert all(x == y == turn * 2**16 + own * TENSORS + at for at, (x, y) in enumerate(ends))

    def timed(name: str, action: Callable[[], Any]) -> None:
        dist.barrier()
        began = time.monotonic()
        action()
        dist.barrier()
        times[name].append(time.monotonic() - began)

    def save(name: str, writer: Any, turn: int) -> None:
        fill(turn)
        timed(f"save, {name}", lambda: dcp.save(state, storage_writer=writer))

    if (silence := folder / "silence").exists():
        load(reader := Reader(folder / "ours", memory=memory), 2 * options.count + 1)
        assert reader.source == "memory"
        if own == 0:
            print(f"the new job's load: {times['load, Reader'][0]:.2f} s")
            print(f"silence to first step: {time.monotonic() - float(silence.read_text()):.2f} s")
        return
    for turn in range(1, options.count + 1):
        save("PyTorch's", dcp.FileSystemWriter(folder / "stock"), 2 * turn)
        load(dcp.FileSystemReader(folder / "stock"), 2 * turn)
        save("disk=True", Writer(folder / "ours", memory=memory), 2 * turn)
        save("disk=False", Writer(folder / "ours", disk=False, memory=memory), 2 * turn + 1)
        load(Reader(folder / "ours", memory=memory), 2 * turn + 1)
    if own == 0:
        for name, it in sorted(times.items()):
            print(f"{name}: {statistics.median(it):.2f} s, at worst {max(it):.2f}")
        silence.write_text(str(time.monotonic()))
        os.kill(launcher, signal.SIGSTOP)
    time.sleep(3600)


def launch(options: argparse.Namespace) -> None:
    with contextlib.ExitStack() as stack:
        folder, memory = (
            stack.enter_context(tempfile.TemporaryDirectory(dir=it)) for it in (".", "/dev/shm")
        )
        with socket.socket(type=socket.SOCK_DGRAM) as free:
            free.bind(("127.0.0.1", 0))
            command = [sys.executable, "-m", "graywire.run", "--spares=1"]
            command += [f"--rdzv-endpoint=127.0.0.1:{free.getsockname()[1]}"]
        command += [f"--nnodes={options.hosts}", f"--nproc-per-node={options.ranks}", *sys.argv]
        command += [f"--folder={folder}", f"--memory={memory}"]
        variables = os.environ | {"PYTHONWARNINGS": "ignore", "GLOO_SOCKET_IFNAME": "lo"}
        machines = (variables | {"GRAYWIRE_SERVER": f"host{it}"} for it in range(options.hosts + 1))
        launchers = [subprocess.Popen(command, env=it) for it in machines]
        for it in launchers:
            stack.callback(it.wait)
            stack.callback(it.kill)
        while sum(it.poll() is None for it in launchers) > 1:
            time.sleep(0.1)
        sys.exit(any(it.returncode for it in launchers))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=2)
    parser.add_argument("--ranks", type=int, default=2, help="on each host")
    parser.add_argument("--megabytes", type=int, default=256, help="of each rank's shard")
    parser.add_argument("--count", type=int, default=5)
    parser.add_argument("--backend", default="graywire")
    for name in "--folder", "--memory":
        parser.add_argument(name, help=argparse.SUPPRESS)
    options = parser.parse_args()
    rank(options) if options.folder else launch(options)
