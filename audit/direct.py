"""Trials in direct mode. Each server is a network namespace, and the trial's own is the router.

Faults are the audit's own: signals, and nftables rules in the router.
"""

import contextlib
import http.client
import json
import os
import secrets
import signal
import socket
import subprocess
import sys
import time
import urllib.request
from functools import partial
from pathlib import Path

from harness import CLIENT, Harness
from record import now
from stranger import Stranger

ROUTER = "10.0.0.1"
SLOW_WRITE_S = 0.1  # Settling takes two writes, within a margin of 250 ms.


def shell(script: str, inside: int | None = None) -> None:
    prefix = ["nsenter", "-n", "-t", str(inside)] if inside else []
    subprocess.run([*prefix, "sh", "-ec", script], check=True)


def start_dropping(ports: str, ways: str, loss: float) -> None:
    chance = f"numgen random mod 1000 lt {round(loss * 1000)}" if loss < 1 else ""
    rules = "".join(
        f'add rule ip audit {way} {way[0]}ifname "{ports}" {chance} drop\n' for way in ways.split()
    )
    subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)


def stop_dropping() -> None:
    shell("nft flush table ip audit")


def etcd_command(member: int, clients: list[str], peers: list[str], data: Path) -> list[str]:
    client, peer = f"http://{clients[member]}", peers[member]
    cluster = ",".join(f"m{index}={url}" for index, url in enumerate(peers))
    command = f"""etcd --name m{member} --initial-cluster {cluster}
        --listen-client-urls {client} --advertise-client-urls {client}
        --listen-peer-urls {peer} --initial-advertise-peer-urls {peer} --data-dir"""
    return [*command.split(), str(data)]


class Etcd:
    def __init__(self, harness: Harness, host: str, port: int):
        self.harness = harness
        self.clients = [f"{host}:{port + member}" for member in range(3)]
        self.peers = [f"http://{host}:{port + 3 + member}" for member in range(3)]
        self.members = [self.start(member) for member in range(3)]
        harness.wait(lambda: self.leader() is not None, "the start of etcd")
        harness.every(0.05, self.time_a_write)

    def time_a_write(self) -> None:
        since, body = now(), b'{"key": "YXVkaXQ=", "value": ""}'
        with contextlib.suppress(OSError, http.client.HTTPException):
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
                f"http://{self.clients[0]}/v3/kv/put", body, timeout=1
            ).close()
        if now() - since > SLOW_WRITE_S:
            self.harness.log.write("slow store", since=since)

    def start(self, member: int) -> subprocess.Popen:
        data = self.harness.folder / f"etcd{member}"
        return self.harness.spawn("etcd", etcd_command(member, self.clients, self.peers, data))

    def leader(self) -> int | None:
        for member, client in enumerate(self.clients):
            command = ["etcdctl", "--endpoints", client, "endpoint", "status", "-w", "json"]
            for reply in (
                json.loads(subprocess.run(command, capture_output=True).stdout or "[]") or []
            ):
                if reply["Status"].get("leader") == reply["Status"]["header"]["member_id"]:
                    return member
        return None


class Ranks:
    """Starts ranks as a supervisor would, and starts again any that dies."""

    def __init__(
        self, harness: Harness, nics: int, variables: dict[str, str], prefixes: dict[int, list[str]]
    ):
        self.harness, self.nics, self.variables, self.prefixes = harness, nics, variables, prefixes
        self.processes = {rank: self.start(rank) for rank in prefixes}
        self.held: set[int] = set()
        harness.every(0.1, self.restart_the_dead)

    def start(self, rank: int, command: list[str] | None = None, **more: str) -> subprocess.Popen:
        server, nic = divmod(rank, self.nics)
        place = {"RANK": rank, "LOCAL_RANK": nic, "GROUP_RANK": server, "GRAYWIRE_SERVER": server}
        place |= {"WORLD_SIZE": self.harness.job["size"], "LOCAL_WORLD_SIZE": self.nics}
        variables = {name: str(value) for name, value in place.items()} | self.variables | more
        command = self.prefixes[rank] + (command or [*CLIENT, str(self.harness.folder)])
        return self.harness.spawn(f"rank{rank}", command, **variables)

    def restart_the_dead(self) -> None:
        for rank, process in list(self.processes.items()):
            if rank not in self.held and process.poll() not in (None, 0) and not self.harness.over:
                self.processes[rank] = self.start(rank)

    def signal(self, ranks: list[int], number: int) -> None:
        for rank in ranks:
            self.processes[rank].send_signal(number)

    def strike(
        self, kind: str, ranks: list[int], for_s: float, name: str, **fields: object
    ) -> None:
        self.held |= set(ranks)
        begin = partial(self.signal, ranks, signal.SIGKILL if kind == "kill" else signal.SIGSTOP)
        with self.harness.fault(kind, f"{kind} {name}", begin, ranks=ranks, **fields):
            time.sleep(for_s)
            self.signal(ranks, signal.SIGCONT)
        self.held -= set(ranks)

    def finish(self, patience_s: float = 25) -> None:
        (self.harness.folder / "stop").touch()
        self.harness.wait(self.have_ended, "the order to stop", patience_s)

    def have_ended(self) -> bool:
        return all(process.poll() == 0 for process in self.processes.values())


class Cluster:
    def __init__(self, harness: Harness, servers: int, **variables: str):
        self.harness, self.nics = harness, harness.job["size"] // servers
        self.deadline_s = harness.job["deadline_s"]
        shell(f"""ip address add {ROUTER}/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward
            nft add table ip audit
            nft add chain ip audit in '{{ type filter hook prerouting priority 0; }}'
            nft add chain ip audit out '{{ type filter hook postrouting priority 0; }}'""")
        hosts = [self.add_server(server) for server in range(servers)]
        self.etcd = Etcd(harness, ROUTER, 2379)
        variables |= {
            "GRAYWIRE_STORE": "etcd://" + ",".join(self.etcd.clients),
            "GRAYWIRE_KEY": secrets.token_hex(16),
            "GRAYWIRE_LAUNCH": secrets.token_hex(8),
            "GRAYWIRE_INTERFACES": ",".join(f"n{nic}" for nic in range(self.nics)),
        }
        prefixes = {
            r: ["nsenter", "-n", "-t", str(hosts[r // self.nics])]
            for r in range(harness.job["size"])
        }
        self.ranks = Ranks(harness, self.nics, variables, prefixes)

    def add_server(self, server: int) -> int:
        """Gives it its NICs, each with its own routes, and one more by which to reach the store."""
        host = self.harness.spawn("hosts", ["unshare", "-n", "sleep", "3600"]).pid
        while os.readlink(f"/proc/{host}/ns/net") == os.readlink("/proc/self/ns/net"):
            time.sleep(0.01)
        for nic in range(self.nics + 1):
            net, port = f"10.{server + 1}.{nic}", f"s{server}n{nic}"
            shell(f"""ip link add name {port} type veth peer name n{nic} netns {host}
                ip address add {net}.1/24 dev {port}; ip link set {port} up""")
            # One frame a packet, so that frames are dropped singly.
            script = f"""ip link set lo up; ip link set n{nic} gso_max_segs 1 up
                ip address add {net}.2/24 dev n{nic}; ip route add default via {net}.1 metric {99 - nic}
                ip rule add from {net}.2 table {nic + 1}
                ip route add default via {net}.1 table {nic + 1}"""
            shell(script, inside=host)
        return host

    def drop(
        self,
        kind: str,
        name: str,
        ports: str,
        ways: str,
        loss: float,
        for_s: float,
        **fields: object,
    ) -> None:
        with self.harness.fault(kind, name, partial(start_dropping, ports, ways, loss), **fields):
            time.sleep(for_s)
            stop_dropping()

    def on_link(self, loss: float, ways: str, idle: bool = False) -> None:
        link = self.harness.fresh_link()
        port, name = self.port(link), f"direct {loss:.1%} {ways}"
        name += ", busy" * (self.harness.job["gap_s"] == 0)
        name += ", idle" * idle
        for_s = self.deadline_s * 1.1
        watched = "watch_idle_links" in self.harness.job.get("settings", {})
        name += " and watched" * watched
        promised = not idle or watched or loss == 1
        self.drop("link", name, port, ways, loss, for_s, link=link, promised=promised)

    def port(self, link: int) -> str:
        return f"s{link // self.nics}n{link % self.nics}"

    def server(self) -> tuple[int, list[int]]:
        server = self.harness.victim() // self.nics
        return server, list(range(server * self.nics, (server + 1) * self.nics))

    def partition(self, ways: str, deadlines: float) -> None:
        server, ranks = self.server()
        self.drop(
            "partition",
            f"partition {ways}",
            f"s{server}n*",
            ways,
            1,
            deadlines * self.deadline_s,
            ranks=ranks,
        )

    def on_rank(self, kind: str, deadlines: float) -> None:
        self.ranks.strike(kind, [self.harness.victim()], deadlines * self.deadline_s, "rank")

    def on_server(self, kind: str, deadlines: float) -> None:
        self.ranks.strike(kind, self.server()[1], deadlines * self.deadline_s, "server")

    def kill_leader(self, with_rank: bool) -> None:
        self.harness.wait(lambda: self.etcd.leader() is not None, "an election")
        member = self.etcd.leader() or 0
        with self.harness.fault("store", "kill etcd's leader", self.etcd.members[member].kill):
            if with_rank:
                self.on_rank("kill", 0.1)
            self.harness.await_progress("the death of etcd's leader")
            self.etcd.members[member] = self.etcd.start(member)
            time.sleep(2.5)  # The documented time of an election, and a little.

    def supersede(self) -> None:
        """Gives a paused rank's place to a spare, and then wakes it."""
        rank = self.harness.victim()
        old = self.ranks.processes[rank]
        with self.harness.fault(
            "pause", "pause rank", partial(old.send_signal, signal.SIGSTOP), ranks=[rank]
        ):
            self.harness.log.write(
                "fault", kind="kill", name="spare", ranks=[rank], until=now() + 1
            )
            self.ranks.processes[rank] = self.ranks.start(rank)
            self.harness.await_progress("a spare for a paused rank")
            old.send_signal(signal.SIGCONT)
        self.harness.wait(
            lambda: old.poll() is not None, "a spare: the old process was never superseded"
        )

    def intrude(self) -> None:
        """A process with the wrong key tries to take a rank's place."""
        command = [sys.executable, "-c", "import graywire; graywire.init()"]
        key = secrets.token_hex(16)
        intruder = self.ranks.start(self.harness.victim(), command, GRAYWIRE_KEY=key)
        time.sleep(1.5)
        self.harness.log.write("stranger", joined=intruder.poll() == 0)
        intruder.kill()


def processes(harness: Harness, share: float, **variables: str) -> None:
    cluster = Cluster(harness, 3, **variables)
    harness.await_progress("the start", 60)
    stranger = Stranger(harness)
    episodes = [partial(harness.strike_in_step, "kill", when) for when in ("started", "returned")]
    episodes += [partial(cluster.on_rank, "pause", length) for length in (0.4, 0.9, 1.3)]
    episodes += [partial(cluster.on_rank, "kill", 0.3), partial(cluster.on_server, "kill", 0.4)]
    episodes += [
        partial(cluster.on_server, "pause", 1.3),
        partial(cluster.partition, "in out", 0.3),
    ]
    episodes += [partial(cluster.partition, ways, 1.3) for ways in ("in", "out", "in out")]
    episodes += [partial(cluster.kill_leader, with_rank) for with_rank in (False, True)]
    episodes += [partial(stranger.flood, how) for how in ("replay", "junk")]
    episodes += [partial(cluster.on_link, 1, "in out"), partial(harness.mismatch, "size")]
    harness.play([*episodes, cluster.supersede, cluster.intrude], share)
    cluster.ranks.finish()


def gray_links(harness: Harness, share: float) -> None:
    cluster = Cluster(harness, 3)

    def episode(loss: float, ways: str) -> None:
        cluster.on_link(loss, ways)
        harness.wait(harness.no_link_is_out, "a link that never returned")

    cases = [(1, "in"), (1, "out"), (1, "in out"), (0.05, "in out"), (0.005, "in"), (0.005, "out")]
    harness.play([partial(episode, *case) for case in cases], share)
    cluster.ranks.finish()


def send_bursts(addresses: list[str]) -> None:
    """Another tenant: three queues' worth at once, to a port where nothing listens."""
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        for address in addresses:
            for _ in range(100):
                sender.sendto(bytes(1400), (address, 9))


def congestion(harness: Harness, share: float, tenant: bool = False) -> None:
    """P4 for hosts alone: the job overflows a short queue before every NIC, and all lose 1e-5."""
    cluster = Cluster(harness, 3)
    ports = [f"s{server}n{nic}" for server in range(3) for nic in range(cluster.nics)]
    harness.await_progress("the start", 60)
    script = [
        f"tc qdisc add dev {port} root tbf rate 100mbit burst 15k limit 45k" for port in ports
    ]
    script += ["nft add rule ip audit in meta l4proto udp numgen random mod 100000 lt 1 drop"]
    with harness.fault("congestion", "short queues", partial(shell, "\n".join(script))):
        if tenant:
            harness.every(0.02, partial(send_bursts, ["10.1.0.2", "10.2.1.2", "10.3.0.2"]))
        time.sleep(25 * share)
        harness.await_progress("congestion")
    queues = json.loads(subprocess.check_output(["tc", "-s", "-j", "qdisc"]))
    harness.log.write("queue drops", count=sum(queue["drops"] for queue in queues))
    cluster.ranks.finish()


def naps(harness: Harness, share: float) -> None:
    """A rank or a server that is kept from running for a moment has a healthy link all the same."""
    cluster = Cluster(harness, 3)
    strikes, deadlines = (cluster.on_rank, cluster.on_server), (0.015, 0.03, 0.06, 0.15, 0.3)
    harness.play([partial(strike, "pause", d) for strike in strikes for d in deadlines * 2], share)
    cluster.ranks.finish()


def messages(harness: Harness, share: float) -> None:
    """Send and receive, through faults that may lose no message and through some that may."""
    cluster = Cluster(harness, 3)
    links = [(1, "in"), (1, "out"), (0.05, "in out")]
    episodes = [partial(cluster.on_link, *link) for link in links]
    episodes += [partial(cluster.on_rank, "pause", length) for length in (0.3, 1.3)]
    episodes += [partial(cluster.on_rank, "kill", 0.2), partial(cluster.on_server, "kill", 0.2)]
    episodes += [partial(cluster.partition, "in out", length) for length in (0.3, 1.3)]
    harness.play(episodes, share)
    cluster.ranks.finish()


def silences(harness: Harness, share: float) -> None:
    """Whom errors name: partitions each way, alone and on the heels of a pause."""
    cluster = Cluster(harness, 3)

    def after_a_pause(ways: str) -> None:
        cluster.on_rank("pause", harness.random.uniform(0.7, 1.1))
        cluster.partition(ways, harness.random.uniform(0.6, 1.1))

    ways = ("in", "out", "in out")
    episodes = [partial(cluster.partition, way, length) for way in ways for length in (0.95, 1.3)]
    harness.play(episodes + [partial(after_a_pause, way) for way in ways * 2], share)
    cluster.ranks.finish()


def storm(harness: Harness, share: float) -> None:
    """Kills and pauses that come before the last has been recovered from, with the store among them."""
    cluster = Cluster(harness, 3)
    harness.await_progress("the start", 60)
    draw, until = harness.random, now() + 45 * share
    while now() < until:
        cluster.on_rank(
            draw.choice(["kill", "pause"]), draw.choice([0, 0.05, 0.3, draw.uniform(0.7, 1.1)])
        )
        if draw.random() < 0.2:
            cluster.partition(draw.choice(["in", "out", "in out"]), draw.uniform(0.6, 1.1))
        if draw.random() < 0.1:
            member = draw.choice(cluster.etcd.members)
            with harness.fault(
                "store", "pause an etcd member", partial(member.send_signal, signal.SIGSTOP)
            ):
                cluster.on_rank("kill", 0.6)
                member.send_signal(signal.SIGCONT)
                time.sleep(2.5)
        time.sleep(draw.expovariate(3))
    harness.await_progress("the storm")
    cluster.ranks.finish()


def embedded(harness: Harness, share: float) -> None:
    """Direct mode with nothing set up: the store starts by itself, and rank 0 is among the victims.

    Then the last server dies for good. The others go on without it, and are struck in their turn.
    """
    variables = {
        "MASTER_ADDR": "127.0.0.1",
        "MASTER_PORT": "29500",
        "GRAYWIRE_KEY": secrets.token_hex(16),
        "GRAYWIRE_LAUNCH": secrets.token_hex(8),
    }
    ranks = Ranks(harness, 2, variables, {rank: [] for rank in range(harness.job["size"])})
    episodes = [
        partial(ranks.strike, kind, [rank], deadlines * harness.job["deadline_s"], "rank")
        for kind, deadlines in (("kill", 0.2), ("pause", 1.3))
        for rank in (0, 1, 4)
    ]
    harness.play(episodes, share)
    (harness.folder / "shrink").touch()
    lost = [ranks.processes.pop(rank) for rank in (4, 5)]
    with harness.fault(
        "kill",
        "kill server, and shrink",
        lambda: [one.kill() for one in lost],  # type: ignore[func-returns-value]
        ranks=[4, 5],
    ):
        harness.size = harness.job["final_size"]
        harness.await_progress("a shrink")
    ranks.variables["AUDIT_WITHOUT_SERVERS"] = "[2]"
    time.sleep(2 * harness.job["deadline_s"])  # Until that kill can excuse nothing.
    episodes = [
        partial(ranks.strike, "kill", victims, 0.4, "once shrunk") for victims in ([0], [3], [2, 3])
    ]
    episodes += [partial(ranks.strike, "pause", [2], 2.6, "once shrunk")]
    episodes += [partial(harness.strike_in_step, "kill", "returned")]
    harness.play(episodes, share)
    ranks.finish()
