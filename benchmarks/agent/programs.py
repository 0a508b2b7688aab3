"""The agents, the job and the other traffic that run on a `Network`."""

import os
import subprocess
import threading
import time
from collections.abc import Callable
from pathlib import Path

from network import NICS, Network


def follow(stream, each_line: Callable[[str], None]) -> None:
    def read() -> None:
        for line in stream:
            each_line(line.rstrip())

    threading.Thread(target=read, daemon=True).start()


def stop(processes: list[subprocess.Popen]) -> None:
    for process in processes:
        process.terminate()
    for process in processes:
        process.wait()


class Agents:
    """One for each machine, at the priority that the systemd unit gives it."""

    def __init__(self, network: Network, program: str, key: str, options: list[str], say: Callable):
        self.processes = {}
        for number, machine in network.here.items():
            command = ["nice", "-n", "-20", program, "agent", "n*" if number else "p*", *options]
            process = machine.start([*command, "--key-file", key], stderr=subprocess.PIPE)
            follow(process.stderr, lambda line, number=number: say(number, line))
            self.processes[number] = process

    def processor_s(self, number: int) -> float:
        files = Path(f"/proc/{self.processes[number].pid}/task").glob("*/schedstat")
        return sum(int(file.read_text().split()[0]) for file in files) / 1e9

    def memory(self, number: int) -> str:
        lines = Path(f"/proc/{self.processes[number].pid}/status").read_text().splitlines()
        wanted = ("VmRSS", "RssAnon", "VmHWM")
        return ", ".join(" ".join(line.split()) for line in lines if line.startswith(wanted))

    def stop(self) -> None:
        stop(list(self.processes.values()))


class Job:
    """A rank for each NIC. Its own detection is off, so that whatever it leaves is the agents' doing."""

    def __init__(self, network: Network, program: str, graywire: str, gap_ms: int, secret: str):
        # When each rank here left which link, by the monotonic clock.
        self.leavings: list[tuple[float, int, int]] = []
        self.ranks, self.ready = [], threading.Semaphore(0)
        shared = os.environ | {
            # The job's store is that command's too.
            "PATH": f"{Path(graywire).resolve().parent}:{os.environ['PATH']}",
            "MASTER_ADDR": "10.9.0.1",
            "MASTER_PORT": "9100",
            "WORLD_SIZE": str(len(network.links)),
            "GRAYWIRE_KEY": secret,
            "GRAYWIRE_LAUNCH": "agent",
            "GRAYWIRE_INTERFACES": ",".join(f"n{nic}" for nic in range(NICS)),
            "GRAYWIRE_DETECTION": "off",
            "GRAYWIRE_LOG": "off",
        }
        for rank, (host, nic) in enumerate(network.links):
            if machine := network.here.get(host):
                place = {"RANK": str(rank), "LOCAL_RANK": str(nic), "GRAYWIRE_SERVER": str(host)}
                self.ranks.append(
                    machine.start([program, "16384", str(gap_ms)], env=shared | place)
                )
                follow(self.ranks[-1].stdout, lambda line, rank=rank: self.note(rank, line.split()))

    def note(self, rank: int, words: list[str]) -> None:
        if words[0] == "left":
            self.leavings.append((int(words[2]) / 1e9, rank, int(words[1])))
        else:
            self.ready.release()

    def wait_until_ready(self) -> None:
        if not all(self.ready.acquire(timeout=30) for _ in self.ranks):
            raise SystemExit("The job did not start.")

    def is_running(self) -> bool:
        return all(rank.poll() is None for rank in self.ranks)


def serve_traffic(network: Network) -> list[subprocess.Popen]:
    """Starts iperf3's servers: on each host, one for each sender, rail and protocol."""
    ports = range(5200, 5200 + 2 * NICS * network.hosts)
    hosts = [machine for number, machine in network.here.items() if number]
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    servers = [
        it.start(["iperf3", "-s", "-p", str(port)], **quiet) for it in hosts for port in ports
    ]
    time.sleep(1)
    return servers


def send_traffic(network: Network, to: Callable[[int], int], tcp: str, udp: str) -> list:
    """Has each host send TCP and UDP on every rail to host `to(host)`, at most at those rates."""
    clients = []
    for index, (host, nic) in enumerate(network.links):
        if machine := network.here.get(host):
            for kind, how in enumerate([["-P", "4", "-b", tcp], ["-u", "-l", "1400", "-b", udp]]):
                place = ["-c", f"10.9.{nic}.{to(host)}", "-p", str(5200 + 2 * index + kind)]
                command = ["iperf3", *place, "-t", "86400", "-i", "0", *how]
                clients.append(machine.start(command, stdout=subprocess.DEVNULL))
    return clients
