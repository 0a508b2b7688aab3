#!/usr/bin/env python3
"""A rank is killed after its job has run for longer than the firewall remembers an idle connection.

The hosts have the rules of docs/networking.md, after the usual `ct state invalid drop`. The firewall's
memory is cut to 4 s, and the job steps for 8 s. --control leaves the kernel's five days.
"""

import subprocess

import rig

RULES = """table inet filter { chain input { type filter hook input priority 0; policy drop;
    iif lo accept
    ct state established,related accept
    ct state invalid drop
    ip saddr 10.0.0.0/8 meta l4proto { tcp, udp } th dport 20000-20099 accept
}; }
"""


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
                time.sleep(0.02)
        except graywire.GraywireError as error:
            say("told", comm.rank, time.time(), repr(error))
    """,
    )
    rules = (
        RULES.replace("ct state invalid drop", "")
        if "--only-documented-rules" in rig.sys.argv
        else RULES
    )
    hosts = [rig.host(it) for it in (1, 2, 3)]
    for host in hosts:
        subprocess.run([*host, "nft", "-f", "-"], input=rules.encode(), check=True)
        if not rig.CONTROL:
            memory = "/proc/sys/net/netfilter/nf_conntrack_tcp_timeout_established"
            subprocess.run([*host, "sh", "-c", f"echo 4 > {memory}"], check=True)
    job = dict(
        GRAYWIRE_KEY=rig.os.urandom(16).hex(),
        GRAYWIRE_LAUNCH="c41d",
        MASTER_ADDR="10.9.0.1",
        WORLD_SIZE=3,
    )
    job |= dict(GRAYWIRE_PORTS="20000-20098", GRAYWIRE_STORE_PORT=20099)
    ranks = [
        rig.start([*host, rig.PYTHON, "script.py"], RANK=it, **job) for it, host in enumerate(hosts)
    ]
    rig.need(lambda: len(rig.record("stepping")) == 3, 40, "the job's start")
    rig.time.sleep(8)
    rig.need(lambda: not rig.record("told"), 0, "a healthy run")
    ranks[2].kill()
    killed_at = rig.time.time()
    rig.need(lambda: len(rig.record("told")) == 2, 40, "the survivors' errors")
    took = max(float(it[2]) for it in rig.record("told")) - killed_at
    return took > 2, f"the survivors were told of the exit after {took:.2f} s"


rig.main(trial)
