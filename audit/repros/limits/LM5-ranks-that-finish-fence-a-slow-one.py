"""LM5: ranks that have finished leave after one second, and if the first rank has yet to hear them, it
is fenced.

Promise: P2. A hold-up is harmless if the call can finish before the deadline's margin. Only a rank
    that is paused or cut off, or has lost most deciders, is fenced.
Trigger: six servers with two NICs, and a deadline of 60 s. Another tenant overloads the links to
    rank 0's server, whose queues hold 2.5 s. Every rank makes two small all-reduces, and ends in
    good order. The store can be reached throughout.
Control: the same, but each rank stays for 30 s after its last call.
"""

import os
import re
import socket
import time

from rig import CONTROL, Net, finish, main, sh


def rank():
    if targets := os.environ.get("TENANT_OF"):
        out = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        out.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4 << 20)
        due = time.monotonic()
        while True:
            for target in targets.split(",") * 10:
                out.sendto(bytes(1400), (target, 9))
            due += 0.013
            time.sleep(max(0, due - time.monotonic()))
    import numpy as np

    import graywire

    comm = graywire.init()
    print("READY")
    time.sleep(5)
    comm.all_reduce(np.ones(4, np.float32))
    began = time.monotonic()
    try:
        comm.all_reduce(np.ones(4, np.float32))
        print(f"ENDED OK {time.monotonic() - began:.1f}")
    except graywire.GraywireError as error:
        print(f"ENDED {type(error).__name__} {time.monotonic() - began:.1f}")
    time.sleep(30 * CONTROL)


def trial(folder):
    net = Net(folder, 6, 2)
    ranks = net.start_all(1, GRAYWIRE_DEADLINE=60)
    net.await_text(range(6), "READY")
    sh(
        "\n".join(
            f"tc qdisc replace dev p0x{nic} root tbf rate 5mbit burst 20k latency 2500ms"
            for nic in range(2)
        )
    )
    net.start(1, 99, 1, TENANT_OF=",".join(net.address(0, nic) for nic in range(2)))
    assert finish(ranks, 150) == [0] * 6
    ends = [re.search(r"ENDED (\w+) (\S+)", net.log(it)).groups() for it in range(6)]
    kinds = {kind for kind, _ in ends}
    assert "OK" in kinds and kinds <= {"OK", "Fenced"}, ends
    return "Fenced" in kinds, "the last call: " + ", ".join(
        f"rank {at} {kind} in {took} s" for at, (kind, took) in enumerate(ends)
    )


main(trial, rank)
