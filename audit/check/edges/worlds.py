"""The worlds of these trials."""
import json, os, subprocess
from time import monotonic as now, sleep

import variety.trials, world
from oracle import FLOATS
from variety.trials import ADDING, EVERY
from world import sh

SMALL = dict(EVERY, caller="obedient", counts=[0, 1, 2, 3, 7, 255, 256, 257, 1023, 4099, 8191, 16_384, 20_011, 65_537], deadline=2.0, join_timeout=8, pause=0.02)
LENT = dict(SMALL, kinds=ADDING["kinds"] + EVERY["kinds"][-9:], counts=[65_537, 300_007, 1 << 19, 1 << 20, 1_500_001], dtypes=[*FLOATS, "i64", "i32"], ops=["sum"], lent=True, pause=0)


def within(seconds, test):
    until = now() + seconds
    while not (held := test()) and now() < until:
        sleep(0.01)
    return held


class Routed(world.Direct):
    """Every NIC has a subnet and routes of its own, and one router joins them all."""

    def add_ranks(self):
        script = ["ip netns exec sw sysctl -qw net.ipv4.ip_forward=1"]
        for host, n in ((host, n) for host in range(self.hosts) for n in range(self.nics)):
            net, ip = f"10.{100 + host}.{n}", f"ip -n h{host}"
            script += [f"ip -n sw link set p{host}x{n} nomaster", f"ip -n sw address add {net}.1/24 dev p{host}x{n}", f"{ip} -4 address flush dev n{n}", f"{ip} address add {net}.2/24 dev n{n}",
                       f"{ip} route add default via {net}.1 metric {99 - n}", f"{ip} rule add from {net}.2 table {n + 1}", f"{ip} route add default via {net}.1 table {n + 1}"]
        sh("\n".join(script))
        super().add_ranks()

    def leader(self):
        """Of etcd's members."""
        def ask():
            command = ["ip", "netns", "exec", "sw", "etcdctl", "--endpoints", self.env["GRAYWIRE_STORE"][7:], "endpoint", "status", "-w", "json"]
            replies = json.loads(subprocess.run(command, capture_output=True, env={"PATH": os.environ["PATH"]}).stdout or "[]") or []
            return [int(reply["Endpoint"].split(":")[0].split(".")[3]) - 1 - self.hosts for reply in replies if reply["Status"].get("leader") == reply["Status"]["header"]["member_id"]]
        assert (members := within(25, ask)), "etcd has no leader"
        return members


class Orders(variety.trials.Client):
    module = "edges.client"

    def post(self, rank, kind, when, **more):
        json.dump(dict(kind=kind, when=when, **more), open(f"{self.folder}/draft", "w"))
        os.rename(f"{self.folder}/draft", f"{self.folder}/deed{rank}")

    def order(self, rank, kind, when, **more):
        self.post(rank, kind, when, **more)
        within(25, lambda: not os.path.exists(f"{self.folder}/deed{rank}"))
        sleep(0.3 + more.get("seconds", 0))

    def dismiss(self, ranks, patience):
        """Has the job close in good order."""
        open(f"{self.folder}/stop", "w").close()
        within(patience, lambda: all(os.path.exists(f"{self.folder}/ended{rank}") for rank in ranks))
        self.note("dismissed")
        return self

    def close(self, patience=25):
        self.held += [f"rank {rank}" for rank in range(self.size)]
        return self.dismiss(range(self.size), patience)


class Direct(Orders, Routed, variety.trials.Direct):
    pass


class Loopback(Orders, world.Loopback, variety.trials.Direct):
    pass


class Fabric(Orders, variety.trials.Fabric):
    def close(self):
        return self.dismiss(range(self.size), 25)
