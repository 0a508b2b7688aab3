"""PL1: connects to 511 peers at once take over a minute, or have healthy links named.

Promise: an unchanged NCCL job can use the plugin, and the deadline counts only silence (D68, D284).
Trigger: no fault. One process, which has two cores to itself, calls `connect` for 511 peers on 8
    devices at once. The peers share the other cores.
Control: it has 96 peers.
"""

import os
import signal
import time

from rig import CONTROL, Hosts, main, wait_for

PEERS, DEVICES, PATIENCE_S = 96 if CONTROL else 511, 8, 60


def trial():
    cores = [str(it) for it in sorted(os.sched_getaffinity(0))]
    own, others = ",".join(cores[:2]), ",".join(cores[2:])
    assert others, "it needs three cores"
    with Hosts(2, DEVICES) as hosts:
        given = dict(CHANNELS=DEVICES, STAR=1, IDLE=1, BYTES=4096, PACE=10**6)
        hub = hosts.start(
            0, hosts.folder, 0, PEERS + 1, ["taskset", "-c", own], NAP_US=1000, **given
        )
        peers = [
            hosts.start(
                1,
                hosts.folder,
                it + 1,
                PEERS + 1,
                ["taskset", "-c", others],
                NAP_US=200_000,
                **given,
            )
            for it in range(PEERS)
        ]
        assert wait_for(lambda: all("step" in it.log() for it in [hub, *peers]), 60), (
            "they did not start"
        )
        time.sleep(1)
        hub.process.send_signal(signal.SIGUSR1)
        began, history = time.monotonic(), []
        while len(history) < PATIENCE_S // 10 and PEERS * DEVICES not in history:
            wait_for(lambda: hub.counts()[1] == PEERS * DEVICES, 10)
            history.append(hub.counts()[1])
        assert all(it.process.poll() is None for it in [hub, *peers]), hub.error()
        took, named = time.monotonic() - began, sum(bool(it.blamed()) for it in [hub, *peers])
        line = f"{history[-1]} of {PEERS * DEVICES} connects had finished after {took:.0f} s"
        return history[-1] < PEERS * DEVICES or named, f"{line}, and {named} processes named a link"


main(trial)
