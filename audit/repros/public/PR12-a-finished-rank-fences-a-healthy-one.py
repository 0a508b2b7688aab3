#!/usr/bin/env python3
"""B2, B3, D63: on a lossy network, ranks that have finished fence a healthy one in the last call.

Three hosts of one NIC each lose 2% of the UDP that reaches them. The ranks are children of
`multiprocessing`, which make one barrier last and return. Up to 400 such jobs run, for 100 s at
most, and every rank's barrier must succeed. The control calls `destroy_process_group` at the end.
"""

from pathlib import Path

import rig

JOB = """
import ctypes, datetime, multiprocessing, os, sys, time, torch, torch.distributed as dist
import graywire.torch

def work(rank, port):
    assert ctypes.CDLL(None).setns(os.open(f"/run/netns/public{rank}", os.O_RDONLY), 0) == 0
    dist.init_process_group(
        "graywire", f"tcp://10.9.0.1:{port}", datetime.timedelta(seconds=10), world_size=3, rank=rank
    )
    dist.all_reduce(torch.ones(1000))
    try:
        dist.barrier()
    except Exception as error:
        print(f"outcome: rank {rank}'s last barrier raised {type(error).__name__}, in job {port - 20000}", flush=True)
        sys.exit(1)
    if sys.argv[1] == "destroy":
        dist.destroy_process_group()

end = time.monotonic() + 100
for count in range(1, 401):
    ranks = [multiprocessing.get_context("fork").Process(target=work, args=(it, 20000 + count)) for it in range(3)]
    for it in ranks:
        it.start()
    for it in ranks:
        it.join()
    if any(it.exitcode for it in ranks):
        sys.exit(1)
    if time.monotonic() > end:
        break
print(f"outcome: {count} jobs ended well")
"""
LOSS = "add table inet t; add chain inet t c { type filter hook input priority 0; }; "
LOSS += "add rule inet t c iifname eth0 meta l4proto udp numgen random mod 100 < 2 drop"


def trial():
    rig.shell("mount -t tmpfs tmpfs /run && ip link add lan type bridge && ip link set lan up")
    for at in range(3):
        host = f"public{at}"
        rig.shell(f"ip netns add {host} && ip link add p{at} type veth peer name eth0 netns {host}")
        rig.shell(
            f"ip link set p{at} master lan up && ip -n {host} addr add 10.9.0.{at + 1}/24 dev eth0"
        )
        rig.shell(f"ip -n {host} link set lo up && ip -n {host} link set eth0 up")
        rig.shell(f"ip netns exec {host} nft '{LOSS}'")
    Path("job.py").write_text(JOB)
    job = rig.Process(rig.PYTHON, "job.py", "destroy" if rig.IS_CONTROL else "return")
    status = job.wait(150)
    said = [it[9:] for it in job.text().splitlines() if it.startswith("outcome: ")]
    if not said:
        job.show(10)
        raise rig.CannotRun("a job failed elsewhere")
    return status != 0, said[0]


rig.main(trial)
