#!/usr/bin/env python3
"""A rank's NIC gets another address, and the job follows it. Later the rank is killed.

--control leaves the address as it was.
"""

import subprocess

import rig


def trial():
    rig.program(
        "script.py",
        """
        import numpy, graywire
        comm = graywire.init(deadline=20)
        say("stepping", comm.rank)
        try:
            while True:
                comm.all_reduce(numpy.ones(1))
                open("stepped", "w").close()
                time.sleep(0.02)
        except graywire.GraywireError as error:
            say("told", comm.rank, time.time(), repr(error))
    """,
    )
    hosts = [rig.host(it) for it in (1, 2, 3)]
    job = dict(
        GRAYWIRE_KEY=rig.os.urandom(16).hex(),
        GRAYWIRE_LAUNCH="c41d",
        MASTER_ADDR="10.9.0.1",
        WORLD_SIZE=3,
    )
    ranks = [
        rig.start([*host, rig.PYTHON, "script.py"], RANK=it, GRAYWIRE_INTERFACES="eth0", **job)
        for it, host in enumerate(hosts)
    ]
    rig.need(lambda: len(rig.record("stepping")) == 3, 40, "the job's start")
    if not rig.CONTROL:
        subprocess.run(
            [
                *hosts[2],
                "sh",
                "-c",
                "ip addr del 10.9.0.3/24 dev eth0; ip addr add 10.9.0.33/24 dev eth0",
            ],
            check=True,
        )
    rig.time.sleep(10)
    rig.need(
        lambda: rig.time.time() - rig.os.path.getmtime("stepped") < 1,
        0,
        "a step at the new address",
    )
    ranks[2].kill()
    killed_at = rig.time.time()
    rig.need(lambda: len(rig.record("told")) == 2, 40, "the survivors' errors")
    took = max(float(it[2]) for it in rig.record("told")) - killed_at
    return took > 2, f"the survivors were told of the exit after {took:.2f} s"


rig.main(trial)
