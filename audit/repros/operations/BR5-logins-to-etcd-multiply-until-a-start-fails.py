"""BR5: logins to etcd multiply until a start fails.

Promise: D231: "etcd 3.3 or later works by URL, with TLS or a login."

Trigger: etcd wants a login, at its default cost of hashing. Its three members have one core each,
    or share what there is. 64 ranks start together, with a join timeout of 20 s. etcd could serve
    two logins for each of them in a few seconds.
Control: etcd wants no login.
"""

import os
import re
import secrets
import subprocess
import sys
import time

from rig import CONTROL, PYTHON, CannotRun, lan, main, until
from stores import Etcd

RANKS, TIMEOUT_S = 64, 20
PROGRAM = (
    "import graywire\ncomm = graywire.init()\ncomm.barrier()\nprint('ok', flush=True)\ncomm.close()"
)
FETCH = (
    "import sys, urllib.request as it; "
    "print(it.build_opener(it.ProxyHandler({})).open(sys.argv[1], timeout=60).read().decode())"
)
SET_UP = (
    "user add root:root",
    "user grant-role root root",
    "user add job:word",
    "role add job",
    "user grant-role job job",
)


def logins(etcd):
    pages = (
        it.must(
            sys.executable, "-I", "-S", "-c", FETCH, f"http://{it.address}:2379/metrics", timeout=70
        )
        for it in etcd.nodes
    )
    return sum(
        int(float(n))
        for it in pages
        for n in re.findall(r'grpc_server_started_total\{grpc_method="Authenticate".* (\S+)', it)
    )


def trial():
    hosts, _ = lan(7)
    etcd, cores = Etcd(hosts[4:]), sorted(os.sched_getaffinity(0))
    for member, core in zip(etcd.members, 3 * cores[::-1], strict=False):
        subprocess.run(
            ["taskset", "-apc", str(core), str(member.pid)], capture_output=True, check=True
        )
    env = dict(
        WORLD_SIZE=RANKS,
        GRAYWIRE_KEY=secrets.token_hex(16),
        GRAYWIRE_LAUNCH="one",
        GRAYWIRE_STORE=etcd.address,
    )
    env |= dict(
        GRAYWIRE_INTERFACES="nic0,nic1", GRAYWIRE_DETECTION="off", GRAYWIRE_JOIN_TIMEOUT=TIMEOUT_S
    )
    cost = ""
    if not CONTROL:
        for line in (
            *SET_UP,
            "role grant-permission job --prefix=true readwrite graywire/",
            "auth enable",
        ):
            if etcd.ctl(*line.split()).returncode:
                raise CannotRun(f"etcdctl {line}")
        began = time.monotonic()
        for _ in range(10):
            etcd.ctl("--user", "job:word", "get", "graywire/")
        cost, env["GRAYWIRE_ETCD_USER"] = (
            f"; one login takes under {(time.monotonic() - began) * 100:.0f} ms",
            "job:word",
        )
    before, began = logins(etcd), time.monotonic()
    ranks = [
        hosts[it * 4 // RANKS].start(PYTHON, "-c", PROGRAM, env=env | {"RANK": it})
        for it in range(RANKS)
    ]
    until(
        lambda: (
            time.sleep(0.5) or all(it.poll() is not None or "ok\n" in it.text() for it in ranks)
        ),
        TIMEOUT_S + 60,
        "the ranks",
    )
    took, failed = (
        time.monotonic() - began,
        [it.text().strip().splitlines()[-1] for it in ranks if "ok\n" not in it.text()],
    )
    print(*failed[:1])
    if failed and not any("timed out" in it or "in time" in it for it in failed):
        raise CannotRun(failed[0])
    return (
        bool(failed),
        f"{len(failed)} of {RANKS} ranks failed to start in {took:.0f} s, "
        f"and etcd had {logins(etcd) - before} logins{cost}",
    )


main(trial)
