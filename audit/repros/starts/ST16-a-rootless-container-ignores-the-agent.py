#!/usr/bin/env python3
"""User 4321's job runs in a user namespace on the host's network, as in a rootless container.

Root's agent is given a verdict on one NIC, and the job must leave that NIC. --control leaves the namespace out.
"""

import json
import subprocess
from pathlib import Path

import rig


def sh(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout


def trial():
    rig.program(
        "script.py",
        f"""
        import ctypes, numpy, graywire
        record = open(os.environ["RECORD"], "a", buffering=1)
        os.setgid(4321), os.setuid(4321)
        if not {rig.CONTROL}:
            libc, PR_SET_DUMPABLE, CLONE_NEWUSER = ctypes.CDLL(None), 4, 0x10000000
            assert libc.prctl(PR_SET_DUMPABLE, 1, 0, 0, 0) == 0 == libc.unshare(CLONE_NEWUSER)
            open("/proc/self/uid_map", "wb", 0).write(b"4321 4321 1")
        comm, x = graywire.init(), numpy.zeros(1 << 18)
        record.write("stepping\\n")
        while True:
            comm.all_reduce(x)
            time.sleep(0.02)
    """,
    )
    hosts, key = [rig.host(1), rig.host(2)], rig.os.urandom(16).hex()
    for rail in (1, 2):
        sh(
            *hosts[0],
            "ip",
            "link",
            "add",
            f"n{rail}",
            "type",
            "veth",
            "peer",
            "name",
            f"n{rail}",
            "netns",
            hosts[1][2],
        )
        for number, host in enumerate(hosts, 1):
            sh(*host, "ip", "addr", "add", f"10.8.{rail}.{number}/24", "dev", f"n{rail}")
            sh(*host, "ip", "link", "set", f"n{rail}", "up")
    Path("agent.key").touch(0o600)
    Path("agent.key").write_text(rig.os.urandom(16).hex())
    rig.start(
        [
            *hosts[0],
            rig.GRAYWIRE,
            "agent",
            "--key-file",
            "agent.key",
            "--state",
            "state",
            "--counting",
            "counters",
            "n1",
            "n2",
        ]
    )
    rig.start(
        [rig.GRAYWIRE, "store", "--listen", "10.9.0.254:7000", "--log", "store.log"],
        GRAYWIRE_KEY=key,
    )
    job = dict(
        GRAYWIRE_KEY=key, GRAYWIRE_LAUNCH="61aa", GRAYWIRE_STORE="10.9.0.254:7000", WORLD_SIZE=2
    )
    for rank, host in enumerate(hosts):
        rig.start([*host, rig.PYTHON, "script.py"], RANK=rank, GRAYWIRE_INTERFACES="n1,n2", **job)
    rig.need(lambda: len(rig.record("stepping")) == 2, 40, "the job's start")

    def share():
        sent = lambda: [
            json.loads(sh(*hosts[0], "ip", "-s", "-j", "link", "show", it))[0]["stats64"]["tx"][
                "bytes"
            ]
            for it in ("n1", "n2")
        ]
        before, _, after = sent(), rig.time.sleep(3), sent()
        return (after[1] - before[1]) / (sum(after) - sum(before))

    before = share()
    rig.need(lambda: before > 0.1, 0, "the use of both NICs")
    sh(*hosts[0], rig.GRAYWIRE, "agent", "submit", "n2", "--loss", 0.05, "--key-file", "agent.key")
    rig.time.sleep(3)
    after = share()
    return (
        after > 0.1,
        f"the NIC carried {before:.0%} of the bytes before the agent's verdict, and {after:.0%} from 3 s after it",
    )


rig.main(trial)
