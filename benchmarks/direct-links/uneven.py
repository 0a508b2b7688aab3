#!/usr/bin/env python3
"""What one bad link costs uneven traffic, on real processes, with dynamic and with static striping.

Each server is a network namespace with a rank for each NIC, and every link is held to a rate. Every
result is checked. It needs root and the Python package, and no packet leaves the namespaces.
"""

import argparse
import os
import secrets
import statistics
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "python" / "checks"))
import namespaces

WORKLOADS = ["buckets", "straggler", "experts"]
FAULTS = ["healthy", "slow", "lossy", "dead"]
# A small first bucket, as DDP makes, full ones, a remainder, and the loss.
BUCKET_ELEMENTS = [16_000, 400_000, 400_000, 400_000, 130_000, 1]


def work(workload: str, steps: int) -> None:
    """One rank. The first prints the mean time of a step in the run's second half."""
    import numpy as np

    import graywire

    comm = graywire.init()
    ranks, times = range(comm.size), []
    # Two experts are each sent eight times as many tokens as the others.
    tokens = [65_536 if rank in (1, comm.size - 2) else 8_192 for rank in ranks]
    own = [tokens[comm.rank]] * comm.size
    for step in range(steps):
        buckets = [np.full(count, comm.rank + step, np.float32) for count in BUCKET_ELEMENTS]
        sent = np.full(sum(tokens), comm.rank + step, np.float32)
        routed, back = np.empty(sum(own), np.float32), np.empty_like(sent)
        comm.barrier()
        began = time.monotonic()
        if workload == "experts":
            comm.all_to_all(sent, routed, tokens, own)
            comm.all_to_all(routed, back, own, tokens)
            is_right = np.array_equal(back, sent)
        else:
            if workload == "straggler" and comm.rank == 5 * step % comm.size:
                time.sleep(0.05)
            for handle in [comm.start.all_reduce(bucket) for bucket in buckets]:
                handle.wait()
            is_right = all((bucket == sum(ranks) + step * comm.size).all() for bucket in buckets)
        comm.barrier()
        times.append(time.monotonic() - began)
        assert is_right, f"step {step} is wrong"
    if comm.rank == 0:
        print(1e3 * statistics.mean(times[steps // 2 :]))
    comm.close()


def step_ms(args: argparse.Namespace, workload: str, fault: str, striping: str) -> float:
    with namespaces.Network(args.servers, args.nics) as network:
        shared = os.environ | {
            "MASTER_ADDR": network.master,
            "MASTER_PORT": "29500",
            "WORLD_SIZE": str(args.servers * args.nics),
            "LOCAL_WORLD_SIZE": str(args.nics),
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_LAUNCH": secrets.token_hex(8),
            "GRAYWIRE_INTERFACES": ",".join(network.interfaces),
            "GRAYWIRE_STRIPING": striping,
            "GRAYWIRE_LOG": "off",
        }
        if fault in ("lossy", "dead"):
            network.lose(1, 1, 0.005 if fault == "lossy" else 1)
        ranks = []
        for server, host in enumerate(network.hosts):
            for nic, name in enumerate(network.interfaces):
                mbit = args.mbit // 5 if (fault, server, nic) == ("slow", 1, 1) else args.mbit
                for side, device in (host, name), (network.switch, f"h{server}-{name}"):
                    shaper = f"qdisc add dev {device} root tbf rate {mbit}mbit burst 32k limit 512k"
                    side.run("tc", *shaper.split())
        for rank in range(args.servers * args.nics):
            server, nic = divmod(rank, args.nics)
            command = [sys.executable, __file__, "--work", workload, "--steps", str(args.steps)]
            env = shared | {"RANK": str(rank), "LOCAL_RANK": str(nic)}
            process = subprocess.Popen(network.hosts[server].command(*command), env=env, stdout=-1)
            ranks.append(network.enter_context(process))
            network.callback(process.kill)
        outputs = [rank.communicate(timeout=300)[0] for rank in ranks]
        assert all(rank.returncode == 0 for rank in ranks), "a call failed, or a result was wrong"
    return float(outputs[0])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--servers", type=int, default=3)
    parser.add_argument("--nics", type=int, default=4)
    parser.add_argument("--mbit", type=int, default=100)
    parser.add_argument("--steps", type=int, default=16)
    parser.add_argument("--only", choices=WORKLOADS)
    parser.add_argument("--work", help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.work:
        return work(args.work, args.steps)
    print("| Step, ms | Striping |", " | ".join(FAULTS), "|\n|---|---|" + "--:|" * len(FAULTS))
    for workload in [args.only] if args.only else WORKLOADS:
        for striping in "dynamic", "static":
            times = [f"{step_ms(args, workload, fault, striping):.0f}" for fault in FAULTS]
            print(f"| {workload} | {striping} |", " | ".join(times), "|", flush=True)


if __name__ == "__main__":
    main()
