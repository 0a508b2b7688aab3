#!/usr/bin/env python3
"""72 ranks on 24 hosts have two sections, and so two heads. Only heads may stay connected to etcd.

There is no fault. The connections are counted after 20 s of steps. --control uses `graywire store`.
"""

import subprocess

import rig

HOSTS, EACH = 24, 3


def trial():
    rig.program(
        "script.py",
        """
        import array, graywire
        comm = graywire.init()
        say("stepping")
        while True:
            comm.all_reduce(array.array("q", [1]))
            time.sleep(0.2)
    """,
    )
    hosts, address = [rig.host(1 + it) for it in range(HOSTS)], "10.9.0.254:2379"
    job = dict(
        GRAYWIRE_KEY=rig.os.urandom(16).hex(), GRAYWIRE_LAUNCH="b52e", WORLD_SIZE=HOSTS * EACH
    )
    job |= dict(
        GRAYWIRE_STORE=address if rig.CONTROL else f"etcd://{address}", GRAYWIRE_INTERFACES="eth0"
    )
    if rig.CONTROL:
        rig.start([rig.GRAYWIRE, "store", "--listen", address, "--log", "store.log"], **job)
    else:
        rig.start(
            [
                "etcd",
                "--data-dir",
                "etcd",
                *(f"--{it}-client-urls=http://{address}" for it in ("listen", "advertise")),
            ]
        )
    rig.time.sleep(3)
    for rank in range(HOSTS * EACH):
        rig.start([*hosts[rank // EACH], rig.PYTHON, "script.py"], RANK=rank, **job)
    rig.need(lambda: len(rig.record("stepping")) == HOSTS * EACH, 90, "the job's start")
    rig.time.sleep(float(rig.option("--seconds", 20)))
    listed = lambda flags: subprocess.check_output(
        ["ss", flags, "state", "established", "src", address, "not", "dst", "10.9.0.254"], text=True
    )
    count = len(listed("-Htn").splitlines())
    print(
        "ms since each was last heard:",
        sorted(int(it[8:]) for it in listed("-Htni").split() if it.startswith("lastrcv:")),
    )
    open("record", "w").close()
    return (
        count > 8,
        f"{count} connections to the store stayed open, where the tree has 2 heads and 27 gateways",
    )


rig.main(trial)
