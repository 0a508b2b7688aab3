#!/usr/bin/env python3
"""A job of two ranks has three members of etcd, which are paused in turn for 1.5 s, as a slow disk would.

A rank must not keep the connections that it has given up. --control pauses nothing.
"""

import signal

import rig


def trial():
    rig.program(
        "script.py",
        """
        import array, graywire
        comm = graywire.init()
        say("stepping")
        while True:
            comm.all_reduce(array.array("q", [1]))
            time.sleep(0.1)
    """,
    )
    cluster = ",".join(f"m{it}=http://127.0.0.1:238{it}" for it in range(3))
    members = []
    for it in range(3):
        urls = [
            f"--{name}-urls=http://127.0.0.1:237{it}"
            for name in ("listen-client", "advertise-client")
        ]
        urls += [
            f"--{name}-urls=http://127.0.0.1:238{it}"
            for name in ("listen-peer", "initial-advertise-peer")
        ]
        members.append(rig.start(["etcd", "--name", f"m{it}", "--initial-cluster", cluster, *urls]))
    job = dict(GRAYWIRE_KEY=rig.os.urandom(16).hex(), GRAYWIRE_LAUNCH="0c6e", WORLD_SIZE=2)
    job["GRAYWIRE_STORE"] = "etcd://" + ",".join(f"127.0.0.1:237{it}" for it in range(3))
    ranks = [rig.start([rig.PYTHON, "script.py"], RANK=it, **job) for it in (0, 1)]
    rig.need(lambda: len(rig.record("stepping")) == 2, 60, "the job's start")
    count = lambda: [len(rig.os.listdir(f"/proc/{it.pid}/fd")) for it in ranks]
    rig.time.sleep(2)
    before = count()
    for turn in range(30):
        rig.CONTROL or members[turn % 3].send_signal(signal.SIGSTOP)
        rig.time.sleep(1.5)
        members[turn % 3].send_signal(signal.SIGCONT)
        rig.time.sleep(0.5)
    rig.time.sleep(15)
    after = count()
    return sum(after) > sum(
        before
    ) + 10, f"the ranks had {before} descriptors before, and {after} 15 s after"


rig.main(trial)
